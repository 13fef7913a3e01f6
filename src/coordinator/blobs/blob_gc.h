#pragma once

#include "coordinator/blobs/blob_directory.h"

namespace ferry {

// Garbage collection of the workers' blobs. A sweep visits one worker a tick. The worker offers a
// page of the blobs that its plan does not want. Of those, the leader takes the garbage
// (blob_holds.h), and the surplus: the copies of blobs for which two other workers vouch after the
// offer. docs/protocol.md says why nothing else is lost.
class BlobGc {
 public:
  BlobGc(LeaderContext& context, const Membership& membership, BlobDirectory& directory);

  // Once a tick.
  void review();

  // Whether a blob is as safe without its copy in one failure domain, given its vouchers' domains.
  static bool is_surplus(const std::string& domain, std::span<const std::string> vouchers);

 private:
  struct Page {
    WorkerNumber worker;
    std::optional<BlobId> after;
  };
  struct Verdict {
    WorkerNumber worker;
    uint64_t offer;
    std::optional<BlobId> next_page_after;
    std::vector<BlobId> condemned;
    std::vector<BlobId> maybe_surplus;
  };

  void start_sweep();
  void take_offer(const Page& page);
  void judge(WorkerNumber worker, const pb::Offer& offer);
  void carry_out(const Verdict& verdict);
  void end_page(const Verdict& verdict);
  void end_sweep();

  LeaderContext& context_;
  const Membership& membership_;
  BlobDirectory& directory_;
  std::deque<Page> pages_;   // That have yet to be asked for.
  size_t workers_left_ = 0;  // In the sweep that is under way.
  size_t copies_taken_ = 0;  // By that sweep.
  // By the pages under way. Two workers that vouched for each other would both withdraw their
  // offers.
  std::set<BlobId> maybe_surplus_;
  Instant last_start_;
  Instant not_before_;
  Instant due_;
  Lifetime lifetime_;
};

}  // namespace ferry
