import assert from "node:assert/strict";
import { test } from "node:test";
import { Activity } from "../src/activity.js";

const timestamp = "2027-01-01T00:00:00.000Z";

/**
 * @param {string} type
 * @param {object | null} data
 */
function createEvent(type, data) {
  return /** @type {import("../src/types.js").FeedEvent} */ ({ type, timestamp, data });
}

test("a payment that the feed repeats after a rollback does not count toward the rate", () => {
  const activity = new Activity("b");
  /** @param {string} payer */
  const createEvents = (payer) =>
    ["5", "10", "5", "10", "15"].map((total_minor) =>
      createEvent("payment.received", { payer, sequence: Number(total_minor), total_minor }),
    );
  activity.addEvents(["a", "c"].flatMap(createEvents));
  assert.equal(activity.buckets.get(Date.parse(timestamp) / 1000)?.incomingCount, 6);
});

test("events of unknown types displace no notice", () => {
  const activity = new Activity("b");
  const restart = createEvent("member.restarted", { unfinished_count: 0 });
  activity.addEvents([restart, ...Array(20).fill(createEvent("invoice.disputed", null))]);
  assert.deepEqual(activity.notices, [restart]);
});

test("notices of statements displace no deposit", () => {
  const activity = new Activity("b");
  const deposit = createEvent("account.deposited", { amount_minor: "5" });
  const statements = [1, 2, 3, 4, 5].map((number) => createEvent("statement.created", { number }));
  activity.addEvents([deposit, ...statements]);
  assert.deepEqual(activity.notices, [statements.at(-1), deposit]);
});
