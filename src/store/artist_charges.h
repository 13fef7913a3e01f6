#pragma once

#include <map>
#include <mutex>

#include "base/error.h"
#include "base/hash.h"
#include "store/disk.h"

namespace ferry {

// The artist who is charged for a write, if any, and how much they may have on the disk.
struct Payer {
  std::string artist;
  double times_spare = 0;     // As a multiple of what the disk can spare.
  uint64_t bytes_beside = 0;  // What other workers on the same volume charge them for.
};

struct OverShare : Failure {
  using Failure::Failure;
};

// Counts what each artist has brought to one disk, and no scene has claimed yet: their uploads,
// whole or not, the chunks of their sources, and the blobs that were baked from those. An artist
// may add to that only within their share, so every disk keeps room for the others, whoever leads.
//
// A blob's charge is marked by an empty file, and so outlasts the process as the blob does. The
// mark is not synced, since losing it loses no data. Any thread may use the charges.
class ArtistCharges {
 public:
  explicit ArtistCharges(Disk& disk) : disk_(disk) {}

  // Takes up the charges that an earlier process marked. `blobs` has the sizes of those on the
  // disk.
  void restore(const std::map<BlobId, uint64_t>& blobs);

  // Charges for a file that is to have `bytes`, of which `unwritten` are still to come. Repeat it
  // before each write. Throws OverShare, unless the payer stays within their share of the room that
  // is free beyond `reserve`.
  void charge(const Payer& payer, const BlobId& file, uint64_t bytes, uint64_t unwritten,
              uint64_t reserve);
  // Replaces the charges for a blob that is now whole with one that lasts.
  void settle(const Payer& payer, const BlobId& blob, uint64_t bytes);
  // Ends every charge for a file that has gone, or that a scene has claimed. It never blocks.
  void release(const BlobId& file);
  // Deletes the marks of the blobs that have been released.
  void remove_old_marks();
  // The bytes, and the hash of the name, of the artists who have most. It never blocks.
  std::vector<std::pair<uint64_t, uint64_t>> largest_accounts();

 private:
  struct Charge {
    uint64_t bytes = 0;
    bool is_marked = false;
  };
  struct Account {
    uint64_t bytes = 0;
    uint64_t files = 0;
  };
  using Key = std::pair<BlobId, uint64_t>;  // A file, and the hash of an artist's name.

  static std::string mark_of(const Key& key);
  Charge& raise_charge(const Key& key, uint64_t bytes);

  Disk& disk_;
  std::mutex mutex_;
  std::map<Key, Charge> charges_;
  std::map<uint64_t, Account> accounts_;
  std::vector<Key> old_marks_;
};

}  // namespace ferry
