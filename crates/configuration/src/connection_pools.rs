//! Limits the connections of one listener.
//!
//! No timeout can cancel a thread that waits for a disk. So each kind of request has its own pool, and those that block fill no
//! pool that a trip needs.

use parking_lot::Mutex;
use std::net::IpAddr;
use std::sync::Arc;

/// The connections of one pool, in all and per client address. Further ones are closed, so a faulty host can lock out only itself.
pub(crate) const CONNECTION_COUNT_MAX: usize = 64;
const CLIENT_CONNECTION_COUNT_MAX: usize = 8;
/// Has the connections whose request has not been read yet.
const INITIAL_POOL_NAME: &str = "";

/// The pool and the client of each open connection.
#[derive(Clone, Default)]
pub(crate) struct ConnectionPools(Arc<Mutex<Vec<(&'static str, IpAddr)>>>);

/// One connection's membership in a pool, until it is dropped.
pub(crate) struct Permit {
    pools: ConnectionPools,
    client: IpAddr,
    pool_name: Mutex<&'static str>,
}

impl ConnectionPools {
    /// Returns `None` if `client` must wait.
    pub fn admit_client(&self, client: IpAddr) -> Option<Permit> {
        let create_permit = || Permit { pools: self.clone(), client, pool_name: INITIAL_POOL_NAME.into() };
        self.add_connection(INITIAL_POOL_NAME, client).then(create_permit)
    }

    /// Returns false if the pool is full for `client`.
    fn add_connection(&self, pool_name: &'static str, client: IpAddr) -> bool {
        let mut connections = self.0.lock();
        let members = connections.iter().filter(|(name, _)| *name == pool_name);
        let client_count = members.clone().filter(|(_, address)| *address == client).count();
        let has_room = members.count() < CONNECTION_COUNT_MAX && client_count < CLIENT_CONNECTION_COUNT_MAX;
        if has_room {
            connections.push((pool_name, client));
        }
        has_room
    }

    fn remove_connection(&self, pool_name: &'static str, client: IpAddr) {
        let mut connections = self.0.lock();
        if let Some(index) = connections.iter().position(|&connection| connection == (pool_name, client)) {
            connections.swap_remove(index);
        }
    }
}

impl Permit {
    /// Returns false, and stays in its pool, if the pool `pool_name` is full.
    pub fn move_to_pool(&self, pool_name: &'static str) -> bool {
        let has_room = self.pools.add_connection(pool_name, self.client);
        if has_room {
            let former_name = std::mem::replace(&mut *self.pool_name.lock(), pool_name);
            self.pools.remove_connection(former_name, self.client);
        }
        has_room
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.pools.remove_connection(self.pool_name.get_mut(), self.client);
    }
}
