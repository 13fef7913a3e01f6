#pragma once

#include "coordinator/election/election.h"
#include "protocol/terms.h"

namespace ferry {

// The copies of shots that etcd holds, compressed, beside their jobs. A large one is in several
// pieces, each in a transaction of its own, and counts only once its last piece is there. Like any
// write, a change is in etcd once any later one has committed.
class RecordedShots {
 public:
  using Packed = std::shared_ptr<const Bytes>;

  static constexpr const char* kPrefix = "shots/";

  // Both are too slow for the loop. The second throws BadInput unless the result is that blob.
  static Packed pack(ByteView shot);
  static Bytes unpack(ByteView packed, const pb::BlobRef& shot);

  // Erases the pieces of any shot that is not whole.
  RecordedShots(Election& election, const Election::Entries& entries);

  const std::map<BlobId, Packed>& all() const { return shots_; }
  bool has(const BlobId& id) const { return shots_.contains(id); }
  uint64_t bytes() const { return bytes_; }

  // Neither does anything if things are that way already.
  void record(const BlobId& id, const Packed& packed);
  void erase(const BlobId& id);

 private:
  Election& election_;
  std::map<BlobId, Packed> shots_;
  uint64_t bytes_ = 0;
};

}  // namespace ferry
