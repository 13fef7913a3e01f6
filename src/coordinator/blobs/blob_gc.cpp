#include "coordinator/blobs/blob_gc.h"

namespace ferry {
namespace {

// The pause between sweeps, if the last found nothing and no blob has been released since.
constexpr Duration kRest = 30s;
// The most workers asked to vouch for one page. Any other surplus is left for the next sweep.
constexpr size_t kMaxWitnesses = 128;

}  // namespace

BlobGc::BlobGc(LeaderContext& context, const Membership& membership, BlobDirectory& directory,
               IsInUse is_in_use)
    : context_(context),
      membership_(membership),
      directory_(directory),
      is_in_use_(std::move(is_in_use)) {
  end_sweep();
}

void BlobGc::review() {
  context_.blob_steps += context_.holds.advance();
  if (const Instant ripening = context_.holds.last_ripening(); ripening > last_start_)
    due_ = std::min(due_, ripening);
  if (context_.runtime.now() >= next_look_) {
    next_look_ = context_.runtime.now() + kUpkeepPeriod;
    evicts_ =
        context_.store.exists() && !context_.store.is_failing &&
        (context_.disks.pressure.is_short() || context_.disks.is_any_crowded(membership_.up()));
    if (evicts_ && (context_.disks.pressure.is_short() ||
                    context_.disks.pressure.last_eviction() + kLeastSilence > last_start_))
      due_ = {};
  }
  if (workers_left_ == 0 && context_.runtime.now() >= std::max(due_, not_before_)) start_sweep();
  if (pages_.empty()) return;
  take_offer(pages_.front());
  pages_.pop_front();
}

void BlobGc::start_sweep() {
  if (membership_.up().empty()) return;
  last_start_ = context_.runtime.now();
  for (const WorkerNumber worker : membership_.up()) pages_.push_back({worker});
  workers_left_ = pages_.size();
}

void BlobGc::take_offer(const Page& page) {
  pb::Request request;
  request.mutable_offer_spare();
  if (page.after) request.mutable_offer_spare()->set_after(pack_ids({*page.after}));
  context_.endpoint.call(
      membership_[page.worker].record.address(), std::move(request), kSlowCallTimeout,
      lifetime_.guard([this, worker = page.worker](const pb::Response& response) {
        judge(worker, response.offer());
      }));
}

bool BlobGc::is_surplus(const std::string& domain, std::span<const std::string> vouchers,
                        uint32_t copies) {
  const std::set<std::string_view> domains(vouchers.begin(), vouchers.end());
  return vouchers.size() >= copies && (domains.size() >= copies || domains.contains(domain));
}

void BlobGc::judge(WorkerNumber worker, const pb::Offer& offer) {
  const std::vector<BlobId> spare = unpack_ids(offer.spare());
  context_.blob_steps += spare.size();
  Verdict verdict{worker, offer.number()};
  if (spare.size() >= kMaxIdsPerCall) verdict.next_page_after = spare.back();
  std::map<WorkerNumber, std::vector<BlobId>> questions;
  // What this etcd has let go of may belong to a scene that it does not know.
  const bool knows_all = !context_.may_lack_records && !context_.farm.keeps_foreign_images();
  for (const BlobId& id : spare) {
    const bool makes_way = evicts_ && context_.store.has(id) && !is_in_use_(id);
    if (makes_way) context_.disks.pressure.note_eviction();
    if (makes_way || (context_.holds.is_garbage(id) && knows_all)) {
      verdict.condemned.push_back(id);
    } else if (const auto witnesses = directory_.witnesses(id, worker);
               witnesses.size() == membership_.most_copies() && questions.size() < kMaxWitnesses &&
               maybe_surplus_.insert(id).second) {
      verdict.maybe_surplus.push_back(id);
      for (const WorkerNumber witness : witnesses) questions[witness].push_back(id);
    }
  }
  const auto add_surplus = [this, verdict](const BlobDirectory::Vouchers& vouchers) mutable {
    for (const auto& [id, vouched] : vouchers) {
      std::vector<std::string> domains;
      for (const WorkerNumber voucher : vouched.workers)
        domains.push_back(membership_[voucher].record.domain());
      if (is_surplus(membership_[verdict.worker].record.domain(), domains,
                     membership_.most_copies()))
        verdict.condemned.push_back(id);
    }
    carry_out(verdict);
  };
  directory_.ask_to_vouch(questions, BlobDirectory::Proof::kChecked, lifetime_.guard(add_surplus));
}

// Nothing is deleted until the writes behind the verdict are in etcd, and etcd has confirmed the
// term.
void BlobGc::carry_out(const Verdict& verdict) {
  if (verdict.condemned.empty()) return end_page(verdict);
  copies_taken_ += verdict.condemned.size();
  context_.election.confirm([this, verdict] {
    pb::Request request;
    request.mutable_discard()->set_number(verdict.offer);
    request.mutable_discard()->set_spare(pack_ids(verdict.condemned));
    context_.endpoint.call(membership_[verdict.worker].record.address(), std::move(request),
                           kSlowCallTimeout,
                           lifetime_.guard([this, verdict](const pb::Response& response) {
                             copies_deleted_ += unpack_ids(response.data()).size();
                             end_page(verdict);
                           }));
  });
}

// Asking for the next page withdraws this page's offer, so it is not asked for until now.
void BlobGc::end_page(const Verdict& verdict) {
  for (const BlobId& id : verdict.maybe_surplus) maybe_surplus_.erase(id);
  if (verdict.next_page_after) {
    pages_.push_back({verdict.worker, verdict.next_page_after});
  } else if (--workers_left_ == 0) {
    end_sweep();
  }
}

// A worker may have withdrawn its offer, so only another sweep can tell that the blobs have gone.
void BlobGc::end_sweep() {
  not_before_ = due_ = context_.runtime.now() + kReportingTime;
  if (copies_taken_ == 0) due_ += kRest;
  if (copies_deleted_ > 0)
    context_.runtime.info("collected {} unused copies of blobs", copies_deleted_);
  copies_taken_ = copies_deleted_ = 0;
}

}  // namespace ferry
