/** @file The status of each member, which is loaded only while its list is open. */

/** @import { ApiClient } from "./api.js" */
/** @import { Member, Page } from "./types.js" */
import { describeError } from "./api.js";
import { createElement, getElement } from "./dom.js";

/**
 * Returns the label and the tone of a member's badge.
 * @param {Member} member
 * @returns {[string, string]}
 */
function describeMember({ closed, in_committee, connected }) {
  if (!in_committee) {
    return [closed ? "account closed" : "does not confirm payments", ""];
  }
  // A member that has closed its account confirms payments until it has left the committee.
  const suffix = closed ? ", account closed" : "";
  if (connected === null) {
    return [`unknown${suffix}`, ""];
  }
  return connected ? [`online${suffix}`, "good"] : [`offline${suffix}`, "bad"];
}

/** @param {Member} member */
function createMemberItem(member) {
  const [label, tone] = describeMember(member);
  return createElement("li", "", member.name, " ", createElement("span", `badge ${tone}`, label));
}

/** @param {ApiClient} client */
export async function refreshMembers(client) {
  if (!getElement("member-details", HTMLDetailsElement).open) {
    return;
  }
  const list = getElement("member-list", HTMLElement);
  try {
    /** @type {Page<Member>} */
    const members = await client.getJson("members");
    list.replaceChildren(...members.data.map(createMemberItem));
  } catch (error) {
    list.replaceChildren(createElement("li", "", describeError(error)));
  }
}
