import assert from "node:assert/strict";
import { test } from "node:test";
import { formatAmount, parseAmount } from "../src/amount.js";

test("amounts are exact beyond the precision of a double", () => {
  assert.equal(parseAmount("184467440737095516.15"), 2n ** 64n - 1n);
  assert.equal(formatAmount("18446744073709551615"), "184,467,440,737,095,516.15");
  assert.equal(formatAmount("7"), "0.07");
});

test("unambiguous spellings are equal", () => {
  for (const text of [
    "1250.5",
    " 1250.50 ",
    "1,250.50",
    "01250.50",
    "1250,5",
    "1.250,50",
    "1 250,50",
    "1\u202f250,50",
    "1'250.50",
  ]) {
    assert.equal(parseAmount(text), 125_050n, text);
  }
});

test("ambiguous, inexact and out-of-range amounts are refused", () => {
  for (const text of [
    "1,250,50",
    "12 50",
    "1,250 000.00",
    "1,25.00",
    "1e3",
    "-5",
    "€5",
    ".5",
    "",
  ]) {
    assert.throws(() => parseAmount(text), /in digits/, text);
  }
  for (const text of ["1.250", "1,250", "0.001", "1,250.505"]) {
    assert.throws(() => parseAmount(text), /never rounded/, text);
  }
  for (const text of ["0.00", "184467440737095516.16"]) {
    assert.throws(() => parseAmount(text), /must be from 0.01/, text);
  }
});
