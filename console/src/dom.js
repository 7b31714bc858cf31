/** @file Building blocks of the pages. A string always becomes a text node, never markup. */

/** @typedef {Node | string} Content */

/** Exceeds the usual interval of a double click, 500 ms. */
const POINTER_DELAY_MS = 700;

/**
 * @template {Element} T
 * @param {string} id
 * @param {new () => T} type
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) {
    throw new TypeError(`#${id} is not a ${type.name}`);
  }
  return element;
}

/**
 * Leaves unchanged text alone, which keeps a selection and does not repeat an announcement.
 * @param {string} id
 * @param {string} text
 */
export function setText(id, text) {
  const element = getElement(id, Element);
  if (element.textContent !== text) {
    element.textContent = text;
  }
}

/**
 * @template {keyof HTMLElementTagNameMap} K
 * @param {K} tagName
 * @param {string} className
 * @param {Content[]} children
 */
export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Isolates text from its surroundings, so that its direction marks cannot reorder them.
 * @param {string} text
 */
export function createIsolatedText(text) {
  return createElement("bdi", "", text);
}

/**
 * @param {string} label
 * @param {string} className
 * @param {(event: MouseEvent) => unknown} onClick
 */
export function createButton(label, className, onClick) {
  const button = createElement("button", className, label);
  button.type = "button";
  button.addEventListener("click", onClick);
  return button;
}

/** @param {[label: string, value: Content | null | undefined][]} fields Empty ones are omitted. */
export function createFieldList(fields) {
  const items = fields.flatMap(([label, value]) =>
    value ? [createElement("dt", "", label), createElement("dd", "", value)] : [],
  );
  return createElement("dl", "fields", ...items);
}

/**
 * @template T
 * @typedef {{title: string, className: string, createCell: (item: T) => Content}} Column
 */

/**
 * @template T
 * @param {string} className
 * @param {Column<T>[]} columns
 * @param {T[]} items
 */
export function createTable(className, columns, items) {
  const titles = columns.map((column) => createElement("th", column.className, column.title));
  const rows = items.map((item) => {
    const cells = columns.map(({ title, className, createCell }) => {
      const cell = createElement("td", className, createCell(item));
      // A narrow screen shows it instead of the table's head.
      cell.dataset.title = title;
      return cell;
    });
    return createElement("tr", "", ...cells);
  });
  const head = createElement("thead", "", createElement("tr", "", ...titles));
  return createElement("table", className, head, createElement("tbody", "", ...rows));
}

/**
 * Returns whether moving the rows of `container` would move a button from under the pointer or the
 * keyboard's focus.
 * @param {HTMLElement} container
 */
export function isInUse(container) {
  // On a touch screen, `:hover` stays on the last button that was tapped.
  const canHover = !matchMedia("(hover: none) and (pointer: coarse)").matches;
  return (
    container.querySelector(
      canHover ? "button:is(:hover, :focus-visible)" : "button:focus-visible",
    ) !== null
  );
}

/**
 * Replaces the children of `container`, and keeps the focus on the button with the same index.
 * @param {HTMLElement} container
 * @param {Content} content
 */
export function replaceContent(container, content) {
  const listButtons = () => [...container.querySelectorAll("button")];
  const focusIndex = listButtons().findIndex((button) => button.matches(":focus"));
  container.replaceChildren(content);
  listButtons()[focusIndex]?.focus({ preventScroll: true });
}

/**
 * Keeps a click that was aimed at earlier content from hitting the new buttons of `container`.
 * @param {HTMLElement} container
 */
export function delayPointerEvents(container) {
  container.style.pointerEvents = "none";
  setTimeout(() => container.style.removeProperty("pointer-events"), POINTER_DELAY_MS);
}

/**
 * Shows the modal dialog. Its first button closes it and has the focus.
 * @param {string} title
 * @param {Content[]} content
 * @param {HTMLButtonElement[]} buttons
 */
export function showDialog(title, content, buttons) {
  const dialog = getElement("dialog", HTMLDialogElement);
  const heading = createElement("h2", "", title);
  heading.id = "dialog-title";
  const closeButton = createButton("Close", "", closeDialog);
  const actions = createElement("div", "actions", closeButton, ...buttons);
  const body = createElement(
    "div",
    "dialog-body",
    heading,
    createElement("div", "stack", ...content),
    actions,
  );
  delayPointerEvents(body);
  dialog.replaceChildren(body);
  dialog.showModal();
  closeButton.focus();
}

/**
 * Shows a message above the page and any dialog, until the caller removes the returned element.
 * @param {string} text
 */
export function showToast(text) {
  const toast = createElement("p", "card", text);
  const list = getElement("downloads", HTMLElement);
  list.append(toast);
  // Reopening moves the popover above a dialog.
  list.hidePopover();
  list.showPopover();
  return toast;
}

/** @param {string} text It stays until the user dismisses it. */
export function showErrorToast(text) {
  const toast = showToast(`${text} `);
  toast.classList.add("error");
  toast.append(createButton("Dismiss", "link", () => toast.remove()));
}

export function closeDialog() {
  getElement("dialog", HTMLDialogElement).close();
}
