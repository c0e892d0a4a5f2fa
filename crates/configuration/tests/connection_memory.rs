//! A process of its own, because the allocator's settings are global and the threads of other tests would reuse the arena.

use quorumloop_configuration::server::start_server;
use std::fs::File;
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

fn count_resident_pages(addresses: &[usize]) -> usize {
    const PRESENT_BIT: u64 = 1 << 63;
    let page_map = File::open("/proc/self/pagemap").unwrap();
    let is_resident = |address: &&usize| {
        let mut entry = [0; 8];
        page_map.read_exact_at(&mut entry, (*address / rustix::param::page_size() * 8) as u64).unwrap();
        u64::from_ne_bytes(entry) & PRESENT_BIT != 0
    };
    addresses.iter().filter(is_resident).count()
}

#[test]
fn the_memory_that_a_connection_has_freed_is_no_longer_resident() {
    const BLOCK_SIZE: usize = 64 << 10;
    const BLOCK_COUNT: usize = 128;
    quorumloop_node::reserve_whole_heaps();
    let (listener, (sender, receiver)) = (TcpListener::bind("127.0.0.1:0").unwrap(), std::sync::mpsc::channel());
    let address = listener.local_addr().unwrap();
    start_server("test", [listener], move |_| {
        // Allocated first, so that it lies below the blocks.
        let mut addresses = Vec::with_capacity(BLOCK_COUNT);
        let blocks = vec![vec![1u8; BLOCK_SIZE]; BLOCK_COUNT];
        addresses.extend(blocks.iter().map(|block| block[BLOCK_SIZE / 2..].as_ptr().addr()));
        let resident_count = count_resident_pages(&addresses);
        drop(blocks);
        Ok(sender.send((resident_count, addresses))?)
    })
    .unwrap();
    let _connection = TcpStream::connect(address).unwrap();
    let (resident_count, addresses) = receiver.recv().unwrap();
    assert_eq!(resident_count, addresses.len());

    let deadline = Instant::now() + Duration::from_secs(10);
    while count_resident_pages(&addresses) > addresses.len() / 4 {
        assert!(Instant::now() < deadline, "{} pages are resident", count_resident_pages(&addresses));
        std::thread::sleep(Duration::from_millis(2));
    }
}
