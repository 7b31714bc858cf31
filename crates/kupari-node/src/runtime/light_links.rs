//! Joins a core to the parts of [`crate::light`] that its node has.

use std::io;

use kupari_protocol::{Effect, Input, PeerMessage};
use tokio::sync::mpsc;

use super::Host;
use crate::light::{ArchiveWorker, GatewayLink, GatewayListener};

/// Each input may hold a whole upload or page.
const INPUT_CAPACITY: usize = 64;

pub(super) struct LightLinks {
    pub inputs: mpsc::Receiver<Input>,
    /// On a light node.
    link: Option<GatewayLink>,
    listener: Option<GatewayListener>,
    archive: ArchiveWorker,
}

impl LightLinks {
    pub fn start(host: &Host) -> io::Result<Self> {
        let (setup, membership) = (&host.setup, &host.backend.membership);
        let (sender, inputs) = mpsc::channel(INPUT_CAPACITY);
        let start_link = || GatewayLink::start(setup.clone(), membership.clone(), sender.clone());
        let start_listener = |listener| {
            GatewayListener::start(
                setup,
                membership.clone(),
                listener,
                &host.api_runtime,
                sender.clone(),
            )
        };
        Ok(Self {
            inputs,
            link: setup.config.is_light_node().then(start_link).transpose()?,
            listener: host.gateway_listener.clone().map(start_listener).transpose()?,
            archive: ArchiveWorker::new(&setup.config.data_directory, membership.clone(), sender),
        })
    }

    /// Executes what `effect` means for light accounts. Returns it if it is for the transport too.
    pub fn take_effect(&mut self, effect: Effect) -> Option<Effect> {
        match effect {
            Effect::Archive(task) => self.archive.submit_task(task),
            Effect::ChangeGateway => self.link.iter().for_each(GatewayLink::change_gateway),
            Effect::SendPeer { to, message: PeerMessage::Light(message) }
                if to.is_light() || self.link.is_some() =>
            {
                self.link.iter().for_each(|link| link.send_message(to, &message));
                self.listener.iter().for_each(|listener| listener.send_message(to, &message));
            }
            Effect::SetLeading(is_leading) => {
                self.listener.iter().for_each(|listener| listener.set_leading(is_leading));
                return Some(effect);
            }
            effect => return Some(effect),
        }
        None
    }
}
