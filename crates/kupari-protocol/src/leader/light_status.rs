//! Whether a light account can pay, and if not, why.

use super::status::{find_account_blocker, get_account_status};
use crate::api::MemberStatus;
use crate::chain::seals::is_chain_sealed;
use crate::light::LightRoles;
use crate::payments::batch_builder::BatchBuilder;
use crate::step::Step;
use crate::watcher::SettlementStall;

/// The gateway stands for all members, and for the aggregator.
pub(super) fn get_light_status(
    step: &Step,
    light: &LightRoles,
    batch_builder: &BatchBuilder,
    settlement_stall: Option<&SettlementStall>,
) -> MemberStatus {
    let gateway = light.uplink.gateway();
    let waiting_on = (light.own_chain.find_blocker(step))
        .or_else(|| find_account_blocker(step))
        .or_else(|| gateway.is_none().then(|| "a gateway".to_owned()))
        .or_else(|| is_chain_sealed(step).then(|| "the ledger's seal of its chain".to_owned()))
        .or_else(|| light.payer.find_blocker(step).map(str::to_owned));
    let member_count = step.membership.committee.member_count() as u16;
    MemberStatus {
        waiting_on,
        connected_member_count: gateway.map_or(0, |_| member_count),
        aggregator: gateway.unwrap_or(step.member),
        incomplete_feed_count: light.receiver.count_fetches().try_into().unwrap_or(u16::MAX),
        ..get_account_status(step, batch_builder, settlement_stall)
    }
}
