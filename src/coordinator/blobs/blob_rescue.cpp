#include "coordinator/blobs/blob_rescue.h"

namespace ferry {
namespace {

constexpr Duration kRestBetweenRounds = 5s;

}  // namespace

void BlobRescue::review() {
  const Instant now = context_.runtime.now();
  BlobDirectory::Workers sources;
  out_since_.resize(membership_.size(), now);
  for (size_t place = 0; place < out_since_.size(); ++place) {
    const auto worker = static_cast<WorkerNumber>(place);
    if (membership_.is_up(worker) || !membership_.seems_to_run(worker)) out_since_[worker] = now;
    if (now - out_since_[worker] >= kRepairDelay) sources.push_back(worker);
  }
  if (sources.empty() || now < next_round_ || !directory_.is_complete()) return;
  next_round_ = Instant::max();
  directory_.catch_up(
      sources, lifetime_.guard([this, sources](bool /*all_answered*/) { find_stranded(sources); }));
}

void BlobRescue::find_stranded(const BlobDirectory::Workers& sources) {
  const auto visit = [this, sources](const BlobId& id, std::span<const BlobTable::Copy> copies) {
    for (const BlobTable::Copy& copy : copies) {
      if (copy.state == BlobTable::State::kSound &&
          std::ranges::binary_search(sources, copy.worker) && directory_.holders(id).empty())
        stranded_.emplace_back(id, copy.worker);
    }
  };
  directory_.scan(lifetime_.guard(visit), lifetime_.guard([this] { rescue_next(); }));
}

// The order is random, so that a blob that cannot be read does not starve the others.
void BlobRescue::rescue_next() {
  target_ = kNoWorker;
  while (!stranded_.empty()) {
    std::swap(stranded_.back(), stranded_[context_.runtime.random() % stranded_.size()]);
    const BlobId id = stranded_.back().first;
    const WorkerNumber source = stranded_.back().second;
    stranded_.pop_back();
    if (!directory_.holders(id).empty() || !context_.holds.is_needed(id)) continue;
    const auto sizes = std::make_shared<BlobDirectory::Sizes>();
    const auto start = [this, id, source, sizes](const BlobDirectory::Vouchers&) {
      if (!sizes->contains(id)) return give_up_on(source, "it does not vouch for its copy");
      carry(blob_ref(id, sizes->at(id)), source);
    };
    return directory_.ask_to_vouch({{source, {id}}}, BlobDirectory::Proof::kListed,
                                   lifetime_.guard(start), sizes);
  }
  stranded_.shrink_to_fit();
  next_round_ = context_.runtime.now() + kRestBetweenRounds;
}

void BlobRescue::carry(const pb::BlobRef& blob, WorkerNumber source) {
  const BlobDirectory::Workers chosen = directory_.choose_holders(blob);
  if (chosen.empty()) return give_up_on(source, "no worker can write");
  target_ = chosen[0];
  const auto write = [this, blob](uint64_t offset, std::string data, const TransferDone& resume) {
    pb::Request request;
    request.set_reserve(directory_.reserve_for(blob_id(blob), target_));
    pb::BlobChunk& chunk = *request.mutable_write_blob();
    *chunk.mutable_blob() = blob;
    chunk.set_offset(offset);
    chunk.set_data(std::move(data));
    context_.endpoint.call(membership_[target_].record.address(), std::move(request), kChunkTimeout,
                           [resume](const pb::Response& response) { resume(response.error()); });
  };
  const auto finish = [this, source](const std::string& error) {
    if (!error.empty()) return give_up_on(source, error);
    directory_.catch_up(std::array{target_},
                        lifetime_.guard([this](bool /*all_answered*/) { rescue_next(); }));
  };
  stream_blob(context_.endpoint, blob, {{membership_[source].record.address()}},
              lifetime_.guard(write), lifetime_.guard(finish));
}

// Until the next round, since the cause is likely to last, and each try may cost a whole timeout.
void BlobRescue::give_up_on(WorkerNumber source, const std::string& why) {
  context_.runtime.warn("cannot save a last copy from worker {}: {}",
                        LogField("worker", membership_[source].record.name()), why);
  std::erase_if(stranded_, [&](const auto& entry) { return entry.second == source; });
  rescue_next();
}

}  // namespace ferry
