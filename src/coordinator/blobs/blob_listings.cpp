#include "coordinator/blobs/blob_listings.h"

namespace ferry {
namespace {

// A call costs the leader about as much as taking in this many ids.
constexpr size_t kCallCost = 64;

}  // namespace

BlobListings::Listing& BlobListings::listing_of(WorkerNumber worker) {
  if (worker >= listings_.size()) listings_.resize(worker + 1);
  return listings_[worker];
}

void BlobListings::review() {
  for (const WorkerNumber worker : membership_.up()) {
    // A heartbeat may be older than the last listing.
    const Listing& listing = listing_of(worker);
    if (!listing.changes || *listing.changes < membership_[worker].blob_changes) enqueue(worker);
  }
  ids_asked_ = 0;
  ask_next();
}

void BlobListings::forget_worker(WorkerNumber worker) {
  table_.forget(worker);
  std::erase(queue_, worker);
  const Listing old = std::exchange(listing_of(worker), {});
  finish(old.waits, false);
  finish(old.next_waits, false);
}

void BlobListings::catch_up(std::span<const WorkerNumber> workers, Offers offers, Done done) {
  const auto wait = std::make_shared<Wait>(Wait{workers.size() + 1, std::move(done)});
  for (const WorkerNumber worker : workers) {
    listing_of(worker).next_waits.push_back(wait);
    listing_of(worker).withdraws |= offers == Offers::kWithdraw;
    enqueue(worker);
  }
  ask_next();
  finish({wait}, true);
}

std::vector<WorkerNumber> BlobListings::unlisted() const {
  std::vector<WorkerNumber> workers;
  for (const WorkerNumber worker : membership_.up()) {
    if (worker >= listings_.size() || (!listings_[worker].changes && !listings_[worker].has_failed))
      workers.push_back(worker);
  }
  return workers;
}

void BlobListings::enqueue(WorkerNumber worker) {
  if (listing_of(worker).is_under_way) return;
  listing_of(worker).is_under_way = true;
  queue_.push_back(worker);
}

void BlobListings::ask_next() {
  while (!queue_.empty() && ids_asked_ < kIdsPerTick) {
    const WorkerNumber worker = queue_.front();
    queue_.pop_front();
    ask(worker);
  }
}

void BlobListings::ask(WorkerNumber worker) {
  Listing& listing = listing_of(worker);
  uint64_t expected = kMaxIdsPerCall;
  if (const uint64_t announced = membership_[worker].blob_changes; !listing.has_more)
    expected = min(expected, announced - min(announced, *listing.changes));
  ids_asked_ += kCallCost + expected;

  pb::Request request;
  request.mutable_list_blobs()->set_cursor(listing.cursor);
  request.mutable_list_blobs()->set_withdraw_offer(std::exchange(listing.withdraws, false));
  std::ranges::move(std::exchange(listing.next_waits, {}), std::back_inserter(listing.waits));
  context_.endpoint.call(membership_[worker].record.address(), std::move(request), kLeastSilence,
                         listing.session->guard([this, worker](const pb::Response& response) {
                           hear(worker, response);
                         }));
}

void BlobListings::hear(WorkerNumber worker, const pb::Response& response) {
  Listing& listing = listing_of(worker);
  listing.is_under_way = false;
  listing.has_failed = !response.has_blob_changes();
  if (const pb::BlobChanges& page = response.blob_changes(); !listing.has_failed) {
    if (page.is_first()) {
      table_.forget(worker);
      listing.changes.reset();
    }
    const auto take = [&](const std::string& ids, BlobTable::State state) {
      for (const BlobId& id : unpack_ids(ids)) {
        table_.set(id, worker, state);
        ++context_.blob_steps;
      }
    };
    take(page.sound(), BlobTable::State::kSound);
    take(page.in_doubt(), BlobTable::State::kInDoubt);
    take(page.gone(), BlobTable::State::kGone);
    listing.cursor = page.cursor();
    listing.has_more = !page.is_last();
    if (page.is_last()) listing.changes = page.changes();
  }
  const bool goes_on = listing.has_more && !listing.has_failed;
  if (goes_on || !listing.next_waits.empty()) enqueue(worker);
  if (!goes_on) finish(std::exchange(listing.waits, {}), !listing.has_failed);
  ask_next();
}

void BlobListings::finish(const Waits& waits, bool answered) {
  for (const std::shared_ptr<Wait>& wait : waits) {
    wait->all_answered &= answered;
    if (--wait->left == 0) wait->done(wait->all_answered);
  }
}

}  // namespace ferry
