#pragma once

#include "coordinator/blobs/blob_directory.h"

namespace ferry {

// Charges each artist for the blobs that they have uploaded or had baked, until a scene or a job
// claims them or they are collected. An artist may add to those only while they take less than
// twice what the disks can spare, which no scene that fits does. A new leader starts the count
// again.
//
// `artist` is empty for an operator, and on a farm without tokens. Nothing is counted then.
class UnclaimedBlobs {
 public:
  UnclaimedBlobs(LeaderContext& context, const Membership& membership,
                 const BlobDirectory& directory);

  // These two throw NoRoom.
  void admit_upload(const std::string& artist, const pb::BlobRef& blob, size_t copies);
  void admit_bake(const std::string& artist) const { check(artist, 0); }
  void note_baked(const std::string& artist, const BlobId& id, uint64_t bytes);

 private:
  struct Charge {
    std::string artist;
    uint64_t bytes;
    Instant expected_until;  // After this it lapses if no worker has the blob.
  };
  struct Account {
    uint64_t bytes = 0;
    size_t blobs = 0;
  };

  bool is_claimed(const BlobId& id) const;
  void check(const std::string& artist, uint64_t more) const;
  void charge(const BlobId& id, const Charge& charge);
  void lapse_some();

  LeaderContext& context_;
  const Membership& membership_;
  const BlobDirectory& directory_;
  std::multimap<BlobId, Charge> charges_;  // An upload may be begun again with a larger size.
  std::map<std::string, Account> accounts_;
  BlobId reviewed_to_;
  Lifetime lifetime_;
};

}  // namespace ferry
