#pragma once

#include "coordinator/blobs/blob_directory.h"

namespace ferry {

// Frees the workers' disks. In a sweep, every worker says which of its blobs its plan wants and
// offers the rest. Of those, the leader takes the garbage (blob_holds.h), and the copies that two
// other workers have just shown to be surplus. docs/protocol.md says why nothing else is lost.
class BlobGc {
 public:
  struct Stock {
    std::string domain;
    std::vector<BlobId> kept;
    std::vector<BlobId> spare;
  };

  BlobGc(LeaderContext& context, const Membership& membership, BlobDirectory& directory);

  // Starts a sweep if one is due.
  void review();

  // For each stock, the spare blobs that may go.
  static std::vector<std::vector<BlobId>> condemn(std::span<const Stock> stocks, BlobHolds& holds);

 private:
  struct Sweep;

  void take_stock();
  void judge(const std::shared_ptr<Sweep>& sweep);
  void end_sweep(bool is_unfinished);

  LeaderContext& context_;
  const Membership& membership_;
  BlobDirectory& directory_;
  bool is_sweeping_ = false;
  Instant last_start_;
  Instant not_before_;
  Instant due_;
  Lifetime lifetime_;
};

}  // namespace ferry
