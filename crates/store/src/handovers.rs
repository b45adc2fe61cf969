//! The handovers between eras, as opaque records that are only ever added to.

use crate::{DataFile, Disk, StoreError};
use lattice_protocol::Digest;
use std::sync::Arc;

const FILE: DataFile = DataFile::Handovers;

pub struct Handovers {
    disk: Arc<dyn Disk>,
    network: Digest,
    end: u64,
    count: usize,
}

impl Handovers {
    /// Gives the records before the first that is torn, damaged or of another network. Any peer
    /// has the rest, and they are written over it.
    pub fn open(disk: Arc<dyn Disk>, network: &Digest) -> Result<(Self, Vec<Vec<u8>>), StoreError> {
        let mut bytes = vec![0; disk.len(FILE).map_err(StoreError::io(FILE))? as usize];
        disk.read_at(FILE, 0, &mut bytes).map_err(StoreError::io(FILE))?;
        let (mut file, mut records) =
            (Self { disk, network: *network, end: 0, count: 0 }, Vec::new());
        while let Some(record) = file.read(&bytes[file.end as usize..]) {
            file.end += (size_of::<[u32; 2]>() + record.len()) as u64;
            file.count += 1;
            records.push(record.to_vec());
        }
        // After a failed sync they may be only in the page cache, which then counts them as written.
        if file.end > 0 {
            file.write(0, &bytes[..file.end as usize])?;
        }
        Ok((file, records))
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// Returns once they are durable.
    pub fn append(&mut self, records: &[Vec<u8>]) -> Result<(), StoreError> {
        let framed = |record: &Vec<u8>| {
            let head = [record.len() as u32, self.checksum(record)].map(u32::to_be_bytes);
            [head.as_flattened(), record].concat()
        };
        let bytes: Vec<u8> = records.iter().flat_map(framed).collect();
        self.write(self.end, &bytes)?;
        self.end += bytes.len() as u64;
        self.count += records.len();
        Ok(())
    }

    fn read<'a>(&self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let (len, rest) = bytes.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let record = rest.get(..u32::from_be_bytes(*len) as usize)?;
        (self.checksum(record).to_be_bytes() == *checksum).then_some(record)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), StoreError> {
        let written = self.disk.write_at(FILE, offset, bytes);
        written.and_then(|()| self.disk.sync(FILE)).map_err(StoreError::io(FILE))
    }

    fn checksum(&self, record: &[u8]) -> u32 {
        crc32fast::hash(&[&self.network.0, record].concat())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;

    #[test]
    fn what_is_read_after_a_failed_sync_survives_a_power_cut() {
        let (network, records) = (Digest::default(), [vec![1; 9]]);
        let failing = Arc::new(MemoryDisk::new());
        let (mut file, _) = Handovers::open(failing.clone(), &network).unwrap();
        failing.fail_after(1);
        file.append(&records).unwrap_err();
        let restarted = Arc::new(failing.copy());
        assert_eq!(Handovers::open(restarted.clone(), &network).unwrap().1, records);
        for seed in 0..8 {
            let found = Handovers::open(Arc::new(restarted.crash(seed)), &network).unwrap().1;
            assert_eq!(found, records);
        }
    }

    #[test]
    fn damage_anywhere_leaves_a_true_start_that_can_be_added_to() {
        let (network, records) = (Digest::default(), [vec![1; 9], vec![2; 20], vec![3; 5]]);
        let whole = Arc::new(MemoryDisk::new());
        Handovers::open(whole.clone(), &network).unwrap().0.append(&records).unwrap();
        assert!(Handovers::open(whole.clone(), &Digest::of(&[])).unwrap().1.is_empty());
        for at in 0..whole.len(FILE).unwrap() {
            let disk = Arc::new(whole.copy());
            disk.write_at(FILE, at, &[0xa5]).unwrap();
            let (mut file, found) = Handovers::open(disk.clone(), &network).unwrap();
            assert!(records[..2].starts_with(&found), "{at}");
            file.append(&records[file.count()..]).unwrap();
            assert_eq!(Handovers::open(disk, &network).unwrap().1, records, "{at}");
        }
    }
}
