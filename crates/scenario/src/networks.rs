//! Derives what faults on both of two networks do to a link, so that the checker need not know about networks.

use crate::ranges::Checked;
use crate::{Fault, FaultKind, Link, Loops};
use quorumloop_wire::NodeId;

/// Pairs of faults that overlap in time.
const OVERLAP_COUNT_MAX: usize = 100_000;

/// A datagram is lost if both networks lose it. It is as late as the slower network only if the faster can lose it.
fn combine_links(first: &Link, second: &Link) -> Link {
    let intersect_nodes =
        |left: &[NodeId], right: &[NodeId]| left.iter().copied().filter(|id| right.contains(id)).collect();
    let links = [first, second];
    let lossless_delay = links.iter().filter(|link| link.loss == 0.0).map(|link| link.delay + link.jitter).min();
    let lossy_delay = links.iter().filter(|link| link.loss < 1.0).map(|link| link.delay + link.jitter).max();
    Link {
        senders: intersect_nodes(&first.senders, &second.senders),
        recipients: intersect_nodes(&first.recipients, &second.recipients),
        loss: first.loss * second.loss,
        jitter: lossless_delay.or(lossy_delay).unwrap_or(0),
        is_implied: true,
        ..Link::default()
    }
}

/// `faults` is sorted by start, and stays so.
pub fn add_implied_faults(faults: &mut Vec<Fault>) -> Checked<()> {
    let (mut active, mut implied, mut overlap_count) = (<[Vec<(&Fault, &Link)>; 2]>::default(), Vec::new(), 0);
    for fault in faults.iter() {
        let FaultKind::NetworkLink(network, link) = &fault.kind else { continue };
        let others = &mut active[network ^ 1];
        others.retain(|(other, _)| other.interval.end > fault.interval.start);
        overlap_count += others.len();
        if overlap_count > OVERLAP_COUNT_MAX {
            return Err(format!("more than {OVERLAP_COUNT_MAX} pairs of faults on network = 0 and 1 overlap in time"));
        }
        for (other, other_link) in others {
            let link = combine_links(link, other_link);
            if link.senders.iter().any(|sender| link.recipients.iter().any(|recipient| recipient != sender)) {
                let interval = fault.interval.start..fault.interval.end.min(other.interval.end);
                implied.push(Fault {
                    interval,
                    node: None,
                    peers: None,
                    loops: Loops(None),
                    kind: FaultKind::Link(link),
                });
            }
        }
        active[*network].push((fault, link));
    }
    faults.extend(implied);
    faults.sort_by_key(|fault| fault.interval.start);
    Ok(())
}
