//! The activation of the next format version.
//!
//! A node that lacks the active version stops. Byzantine members can claim a version that they never use,
//! so a bare quorum may contain too few members that run it. Waiting for everybody would let one member
//! block every upgrade. So the others get one closing window after a quorum's announcements.

use kupari_types::ledger::{ACTIVATION_BLOCK_COUNT, Activation, FormatVersion};
use kupari_types::{AccountId, MemberSet};

use crate::contract::compute_closing_height;
use crate::{Contract, ExecutionError};

impl Contract {
    /// Sets the latest format version that the ledger and its mirror support. No later one is activated.
    pub fn set_supported_version(&mut self, version: FormatVersion) {
        self.supported_version = version;
    }

    /// Returns the format version in which the state must be stored.
    pub fn get_active_version(&self) -> FormatVersion {
        self.state.governance.upgrade.active_version
    }

    /// Keeps the `version` that `sender` supports. Returns whether that is new.
    pub(crate) fn set_member_version(
        &mut self,
        sender: AccountId,
        version: FormatVersion,
    ) -> Result<bool, ExecutionError> {
        let governance = &mut self.state.governance;
        if !governance.can_announce_version(&self.membership, sender) {
            return Err(ExecutionError::NotInCommittee(sender));
        }
        let is_new = governance.upgrade.get_member_version(sender) != version;
        governance.upgrade.member_versions.extend(is_new.then_some((sender, version)));
        Ok(is_new)
    }

    /// Schedules, cancels or completes the activation of the next version.
    pub(crate) fn advance_upgrade(&mut self) {
        let (upgrade, height) = (&mut self.state.governance.upgrade, self.state.height);
        let versions = upgrade.member_versions.iter();
        let supporters: MemberSet = versions
            .filter_map(|(&member, &version)| (version > upgrade.active_version).then_some(member))
            .collect();
        let (committees, earlier) =
            (self.membership.get_latest_committees(), upgrade.activation.take());
        if self.supported_version <= upgrade.active_version
            || !committees.iter().all(|committee| committee.has_quorum(&supporters))
        {
            return;
        }
        let mut members = committees.iter().flat_map(|committee| committee.members());
        let activation = Activation {
            quorum_height: earlier
                .map_or(compute_closing_height(&self.membership, height), |it| it.quorum_height),
            unanimous_height: members.all(|member| supporters.contains(member)).then(|| {
                let earlier_height = earlier.and_then(|earlier| earlier.unanimous_height);
                earlier_height.unwrap_or(height + ACTIVATION_BLOCK_COUNT)
            }),
        };
        if activation.get_height() <= height {
            upgrade.active_version += 1;
        } else {
            upgrade.activation = Some(activation);
        }
    }
}
