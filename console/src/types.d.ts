// The parts of the node's JSON that the console reads. /openapi.json has the full schemas.

export type PaymentStatus =
  "queued" | "pending" | "saved" | "settled" | "refused" | "cancelled" | "expired";

export type Direction = "incoming" | "outgoing";

export interface Problem {
  status: number;
  code: string;
  detail: string;
  retryable: boolean;
  field?: string;
}

export interface PaymentKey {
  payer: string;
  sequence: number;
}

export interface NewPayment {
  id: string;
  payee: string;
  amount_minor: string;
  currency: string;
  reference: string;
  memo: string;
  invoice: string;
  shipment: string;
  leg: string;
  on_insufficient_funds: string;
  priority: string;
  process_after: string | null;
  refund_of?: PaymentKey;
  hold?: boolean;
}

/** The contents of the form. If `typedId` is empty, `payment` has an automatic id. */
export interface PaymentDraft {
  payment: NewPayment;
  typedId: string;
}

interface PaymentFields {
  payer: string;
  payee: string;
  amount_minor: string;
  currency: string;
  id: string | null;
  reference: string | null;
  status: PaymentStatus;
  sequence: number | null;
  waiting_on?: string | null;
  refusal_reason?: string;
  memo?: string;
  invoice?: string;
  shipment?: string;
  leg?: string;
  priority?: string;
  /** Set by the console in a payment that it has just submitted. */
  on_insufficient_funds?: string;
  process_after?: string;
  shortfall_minor?: string;
  expires_at?: string;
  statement?: number;
  hold?: boolean;
  metadata?: Record<string, string>;
  refund_of?: PaymentKey;
  atomic_count?: number;
  atomic_total_minor?: string;
  atomic_id?: string;
  suspended?: boolean;
  created_by?: string;
  approved_by?: string;
  released_by?: string;
  cancelled_by?: string;
}

export interface Payment extends PaymentFields {
  accepted_at: string;
}

export interface ListedPayment extends PaymentFields {
  direction: Direction;
  timestamp: string;
  recovered?: boolean;
  /** Set by the console in a sum of payments without details. */
  first_sequence?: number;
  last_sequence?: number;
}

export interface PaymentCheck {
  error?: Problem;
  existing?: ListedPayment;
  duplicate_of?: ListedPayment;
}

export type FeedEvent = PaymentEvent | Notice;

/** Any other event. Each type has only some of the fields of `data`. */
export interface Notice {
  id?: string;
  type: string;
  timestamp: string;
  data: {
    amount_minor: string;
    payer: string;
    payee: string;
    level_minor: string;
    available_minor: string;
    sequence: number;
    number: number;
  };
}

export type PaymentEvent = { timestamp: string; data: { total_minor?: string } } & (
  | { type: "payment.received"; data: Omit<PaymentFields, "payee" | "status"> }
  | {
      type: "payment.missing_range";
      data: {
        payer: string;
        payee: string;
        amount_minor: string;
        currency: string;
        first_sequence: number;
        last_sequence: number;
      };
    }
  | { type: `payment.${"saved" | "refused" | "cancelled" | "expired"}`; data: Payment }
);

export interface Page<T> {
  data: T[];
  next_cursor: string | null;
}

export interface Balance {
  held_minor: string;
  unreported_minor: string;
  currency: string;
  available_minor: string;
  pending_out_minor: string;
  queued_minor: string;
  settled_minor: string;
  saved_unsettled_minor: string;
  bond_minor: string;
  withdrawable_minor: string;
  shortfall_minor: string;
  alert: { is_low: boolean } | null;
}

export interface Status {
  member: string;
  network_id: string;
  currency: string;
  replica: number;
  ready: boolean;
  waiting_on: string | null;
  warnings: string[];
  member_count: number;
  quorum_size: number;
  max_safe_outage_seconds: number;
  node: {
    leader: number | null;
    siblings: { replica: number; connected: boolean }[];
    ledger_height: number;
    next_settlement_at: string | null;
    challenge_window_seconds_left: number | null;
    challenge_deadline_height: number | null;
  } | null;
  member_status: { connected_member_count: number; absent_members: string[] } | null;
}

export interface Member {
  name: string;
  closed: boolean;
  in_committee: boolean;
  connected: boolean | null;
}

export interface StatementSummary {
  number: number;
  currency: string;
  settled_at: string;
  opening_minor: string;
  received_minor: string;
  sent_minor: string;
  deposited_minor: string;
  withdrawn_minor: string;
  released_minor: string;
  closing_minor: string;
  opening_bond_minor: string;
  bond_minor: string;
  slashed_minor: string;
  rewarded_minor: string;
}

export interface StatementEntry {
  id: string | null;
  saved_at: string | null;
  type: string;
  direction: Direction;
  counterparty: string;
  reference: string | null;
  invoice?: string;
  amount_minor: string;
  balance_minor: string;
}

export interface DailyStatement extends StatementSummary {
  date: string;
  complete: boolean;
  first_number: number;
}
