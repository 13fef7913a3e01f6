#pragma once

#include "coordinator/blobs/blob_directory.h"

namespace ferry {

// Collects garbage on the workers' disks. A sweep visits one worker a tick, and the worker offers a
// page of the blobs that its plan does not want. The leader has two kinds deleted: garbage, which
// nothing holds (BlobHolds), and surplus, for which enough other workers vouch after the offer.
// While the disks lack room, so is whatever the store has. docs/protocol.md shows why this never
// deletes a needed copy.
class BlobGc {
 public:
  // Whether a blob that no plan has is the shot or an image of an unfinished job.
  using IsInUse = std::function<bool(const BlobId&)>;

  BlobGc(
      LeaderContext& context, const Membership& membership, BlobDirectory& directory,
      IsInUse is_in_use = [](const BlobId&) { return false; });

  // Call it once a tick.
  void review();

  // Whether a copy in `domain` can go without making its blob less safe, given the vouchers'
  // domains.
  static bool is_surplus(const std::string& domain, std::span<const std::string> vouchers,
                         uint32_t copies = 2);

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
  const IsInUse is_in_use_;
  bool evicts_ = false;
  Instant next_look_;
  std::deque<Page> pages_;  // The pages that have not been asked for yet.
  size_t workers_left_ = 0;
  size_t copies_taken_ = 0;  // The copies condemned in the current sweep.
  size_t copies_deleted_ = 0;
  // The blobs for which vouchers are being asked. Each is judged for one worker at a time, because
  // two workers that vouched for each other would both withdraw their offers.
  std::set<BlobId> maybe_surplus_;
  Instant last_start_;
  Instant not_before_;
  Instant due_;
  Lifetime lifetime_;
};

}  // namespace ferry
