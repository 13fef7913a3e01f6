#include "coordinator/blobs/blob_gc.h"

namespace ferry {
namespace {

constexpr Duration kCallTimeout = 10s;
// Between sweeps when nothing has been let go, as a multiple of the least gap.
constexpr int kRestFactor = 15;

Duration least_gap(size_t workers) { return 2s + 20ms * workers; }

// Those who keep one blob.
struct Keepers {
  size_t count = 0;
  const std::string* domain = nullptr;  // Of them all, if they share one.

  void add(const std::string& keeper_domain) {
    if (count++ == 0) domain = &keeper_domain;
    if (domain != nullptr && *domain != keeper_domain) domain = nullptr;
  }
  bool can_do_without(const std::string& spare_domain) const {
    return count >= 2 && (domain == nullptr || *domain == spare_domain);
  }
};

}  // namespace

struct BlobGc::Sweep {
  size_t calls = 0;
  std::vector<Stock> stocks;
  std::vector<std::pair<WorkerNumber, uint64_t>> offers;  // For each of those.
};

BlobGc::BlobGc(LeaderContext& context, const Membership& membership, BlobDirectory& directory)
    : context_(context), membership_(membership), directory_(directory) {
  end_sweep(false);
}

void BlobGc::review() {
  const Instant now = context_.runtime.now();
  if (const Instant ripening = context_.holds.last_ripening(); ripening > last_start_)
    due_ = std::min(due_, ripening);
  if (!is_sweeping_ && now >= std::max(due_, not_before_) && !membership_.up().empty())
    take_stock();
}

void BlobGc::take_stock() {
  is_sweeping_ = true;
  last_start_ = context_.runtime.now();
  const auto sweep = std::make_shared<Sweep>(Sweep{membership_.up().size()});
  pb::Request request;
  request.mutable_take_stock();
  for (const WorkerNumber worker : membership_.up()) {
    const auto hear = [this, sweep, worker](const pb::Response& response) {
      if (const pb::Stock& stock = response.stock(); response.has_stock()) {
        sweep->stocks.push_back({membership_[worker].record.domain(), unpack_ids(stock.kept()),
                                 unpack_ids(stock.spare())});
        sweep->offers.emplace_back(worker, stock.offer());
      }
      if (--sweep->calls == 0) judge(sweep);
    };
    context_.endpoint.call(membership_[worker].record.address(), request, kCallTimeout,
                           lifetime_.guard(hear));
  }
}

std::vector<std::vector<BlobId>> BlobGc::condemn(std::span<const Stock> stocks, BlobHolds& holds) {
  std::unordered_map<BlobId, Keepers> keepers;
  for (const Stock& stock : stocks) {
    for (const BlobId& id : stock.spare) keepers.try_emplace(id);
  }
  for (const Stock& stock : stocks) {
    for (const BlobId& id : stock.kept) {
      if (const auto found = keepers.find(id); found != keepers.end())
        found->second.add(stock.domain);
    }
  }
  std::vector<std::vector<BlobId>> condemned;
  for (const Stock& stock : stocks) {
    std::ranges::copy_if(
        stock.spare, std::back_inserter(condemned.emplace_back()), [&](const BlobId& id) {
          return holds.is_garbage(id) || keepers.at(id).can_do_without(stock.domain);
        });
  }
  return condemned;
}

// Nothing goes until etcd has all that the verdict rests on, and has shown that this still leads.
void BlobGc::judge(const std::shared_ptr<Sweep>& sweep) {
  context_.holds.forget_old_garbage();
  std::vector<std::vector<BlobId>> condemned = condemn(sweep->stocks, context_.holds);
  size_t copies = 0;
  for (const std::vector<BlobId>& ids : condemned) copies += ids.size();
  if (copies == 0) return end_sweep(false);
  context_.runtime.info("collecting {} unused copies of blobs", copies);
  context_.election.confirm([this, offers = sweep->offers, condemned = std::move(condemned)] {
    for (size_t i = 0; i < offers.size(); ++i) {
      if (condemned[i].empty()) continue;
      const auto [worker, offer] = offers[i];
      pb::Request request;
      request.mutable_discard()->set_offer(offer);
      request.mutable_discard()->set_spare(pack_ids(condemned[i]));
      directory_.doubt(worker);
      context_.endpoint.call(membership_[worker].record.address(), std::move(request), kCallTimeout,
                             [](const pb::Response&) {});
    }
    end_sweep(true);
  });
}

// Any census withdraws the offers, so only another sweep can tell that the blobs have gone.
void BlobGc::end_sweep(bool is_unfinished) {
  const Duration gap = least_gap(membership_.size());
  is_sweeping_ = false;
  not_before_ = context_.runtime.now() + gap;
  due_ = context_.runtime.now() + gap * (is_unfinished ? 1 : kRestFactor);
}

}  // namespace ferry
