#include "worker/storage/blob_fetcher.h"

#include <algorithm>

namespace ferry {
namespace {

// A holder sends a blob as small as this about as quickly as it would send a referral.
constexpr uint64_t kLeastReferredBytes = 16 * kKilobyte;
// The workers of one machine may come to want a region some seconds apart.
constexpr Duration kCrowdLifetime = 15s;
constexpr size_t kMaxReaders = 256;
constexpr Duration kLongestWait = kChunkTimeout / 2;
constexpr Duration kAnswerPeriod = 2ms;
constexpr size_t kMaxCachedBlobs = 64;
// With one chunk at a time, the two disks and the link would take turns.
constexpr uint32_t kBulkWindow = 4;
constexpr int kLeastCopies = 2;
constexpr int kMostCopies = 8;
constexpr uint64_t kSendingMemoryPerCopy = 3 * kBulkWindow * kBlobChunkBytes;

}  // namespace

BlobFetcher::BlobFetcher(const WorkerContext& context, BlobService& disk_service)
    : context_(context),
      disk_service_(disk_service),
      referrals_(context.budget.referrals(), kCrowdLifetime) {
  lifetime_.every(context.runtime, 1s, [this] {
    std::erase_if(loaded_, [](const auto& entry) { return entry.second.expired(); });
  });
}

BlobFetcher::Blob BlobFetcher::in_memory(const BlobId& id) const {
  const auto found = loaded_.find(id);
  return found == loaded_.end() ? nullptr : found->second.lock();
}

void BlobFetcher::load(const pb::BlobRef& blob, const Loaded& done, const Sources& holders,
                       bool do_all_wait) {
  const BlobId id = blob_id(blob);
  if (const Blob bytes = in_memory(id))
    return context_.runtime.after({}, [done, bytes] { done({bytes}); });
  const auto [arrival, is_new] = arrivals_.try_emplace(id, Arrival{std::make_shared<Bytes>()});
  if (!is_new) {
    arrival->second.followers.emplace_back([=, this] { load(blob, done, holders, do_all_wait); });
    return;
  }

  const auto finish = [this, id, done](const std::string& error) {
    if (!error.empty()) {
      end_arrival(id);
      return done({std::nullopt, error});
    }
    Blob bytes = std::move(arrivals_.at(id).received);
    loaded_[id] = bytes;
    end_arrival(id);
    done({std::move(bytes)});
  };
  if (context_.blobs.has(id)) {
    return context_.runtime.offload(
        Runtime::Pool::kDisk, [&blobs = context_.blobs, id] { return blobs.read(id); },
        [this, id, finish](Result<Bytes> result) {
          if (result.value) *arrivals_.at(id).received = std::move(*result.value);
          finish(result.error);
        });
  }
  const auto download = [this, blob, id, finish, do_all_wait](BlobRoute route) {
    arrivals_.at(id).depth = route.depth;
    route.is_in_small_chunks = do_all_wait && route.depth > 0;
    download_into(
        context_.endpoint, blob, std::move(route), *arrivals_.at(id).received,
        [this] { answer_readers(); }, finish);
  };
  if (holders.empty()) return find_sources(blob, {}, download);
  ask_for_referral(blob, holders, download);
}

void BlobFetcher::cache(const Blob& blob) {
  if (blob->size() > context_.budget.shot_cache) return;
  if (std::erase(cache_, blob) == 0) cached_bytes_ += blob->size();
  cache_.push_front(blob);
  while (cached_bytes_ > context_.budget.shot_cache || cache_.size() > kMaxCachedBlobs) {
    cached_bytes_ -= cache_.back()->size();
    cache_.pop_back();
  }
}

bool BlobFetcher::can_copy_in_bulk() const {
  return !context_.cluster.is_tracing() &&
         context_.budget.sending >= kLeastCopies * kSendingMemoryPerCopy;
}

int BlobFetcher::copies_at_once() const {
  if (!can_copy_in_bulk()) return kLeastCopies;
  return static_cast<int>(
      min<uint64_t>(context_.budget.sending / kSendingMemoryPerCopy, kMostCopies));
}

void BlobFetcher::store(const pb::BlobRef& blob, const Sources& sources, const TransferDone& done,
                        uint64_t reserve) {
  const BlobId id = blob_id(blob);
  if (context_.blobs.has(id)) return context_.runtime.after({}, [done] { done(""); });
  const auto [arrival, is_new] = arrivals_.try_emplace(id);
  if (!is_new) {
    arrival->second.followers.emplace_back([=, this] { store(blob, sources, done, reserve); });
    return;
  }
  const auto finish = [this, id, done](const std::string& error) {
    end_arrival(id);
    done(error);
  };
  if (const Blob bytes = in_memory(id); bytes && reserve == 0) {
    return context_.runtime.try_in(
        Runtime::Pool::kDisk, [&blobs = context_.blobs, bytes] { blobs.put(*bytes); }, finish);
  }
  const auto write = [this, blob, reserve](uint64_t offset, std::string chunk,
                                           const TransferDone& resume) {
    context_.runtime.try_in(
        Runtime::Pool::kDisk,
        [&blobs = context_.blobs, blob, offset, reserve, chunk = std::move(chunk)] {
          blobs.write_chunk(blob_id(blob), blob.bytes(), offset, bytes_of(chunk), reserve);
        },
        resume);
  };
  find_sources(blob, sources, [this, blob, id, write, finish](BlobRoute route) {
    arrivals_.at(id).depth = route.depth;
    stream_blob(context_.endpoint, blob, std::move(route), write, finish,
                can_copy_in_bulk() ? kBulkWindow : 1);
  });
}

void BlobFetcher::copy(const pb::CopyBlob& request, const Endpoint::Respond& respond) {
  store(request.blob(), {request.sources().begin(), request.sources().end()},
        [respond](const std::string& error) { respond(error_response(error)); });
}

void BlobFetcher::end_arrival(const BlobId& id) {
  const Arrival arrival = std::move(arrivals_.extract(id).mapped());
  answer_readers();
  for (const Runtime::Task& follower : arrival.followers) follower();
}

void BlobFetcher::locate(const std::vector<pb::BlobRef>& blobs,
                         std::function<void(std::vector<Sources>)> done) {
  pb::Request request;
  for (const pb::BlobRef& blob : blobs) request.mutable_locate_blobs()->add_ids(blob.id());
  const auto hear = [this, count = blobs.size(),
                     done = std::move(done)](const pb::Response& reply) {
    std::vector<Sources> found;
    for (const pb::BlobSources& sources : reply.sources()) {
      found.emplace_back(sources.addresses().begin(), sources.addresses().end());
      std::erase(found.back(), context_.endpoint.transport().address());
    }
    found.resize(count);
    done(std::move(found));
  };
  context_.endpoint.call(context_.cluster.leader, std::move(request), kCallTimeout, hear);
}

void BlobFetcher::find_sources(const pb::BlobRef& blob, Sources holders, const Routed& done) {
  if (holders.empty()) {
    return locate({blob}, [this, blob, done](std::vector<Sources> found) {
      if (found[0].empty()) return done({});
      find_sources(blob, std::move(found[0]), done);
    });
  }
  const bool any_is_up = std::ranges::any_of(holders, std::bind_front(&BlobFetcher::is_up, this));
  if (blob.bytes() < kLeastReferredBytes && any_is_up)
    return done(route_through(std::move(holders), 1));
  ask_for_referral(blob, std::move(holders), done);
}

// A list of holders may be older than the news that some are down, and each that is frozen would
// cost a whole timeout, in which this worker copies nothing else.
BlobRoute BlobFetcher::route_through(Sources sources, uint32_t depth) const {
  return {std::move(sources), depth, [this](const Address& source) { return is_up(source); }};
}

bool BlobFetcher::is_up(const Address& worker) const {
  return context_.cluster.number_of(worker) != kNoWorker || is_in_the_store(worker);
}

void BlobFetcher::ask_for_referral(const pb::BlobRef& blob, Sources holders, const Routed& done) {
  std::erase_if(holders, [&](const Address& holder) { return !is_up(holder); });
  if (holders.empty() || is_in_the_store(holders[0]))
    return context_.runtime.after({}, [done, holders] { done({holders}); });
  pb::Request request;
  request.mutable_find_peers()->set_blob(blob.id());
  request.mutable_find_peers()->set_asker(context_.cluster.number);
  request.mutable_find_peers()->set_domain(context_.options.domain);
  const auto hear = [this, blob, holders, done](const pb::Response& response) {
    if (!response.error().empty() && holders.size() > 1)
      return find_sources(blob, {holders.begin() + 1, holders.end()}, done);
    Sources sources;
    for (const uint32_t peer : response.peers()) {
      if (const Address* address = context_.cluster.address_of(peer)) sources.push_back(*address);
    }
    sources.insert(sources.end(), holders.begin(), holders.end());
    done(route_through(std::move(sources), static_cast<uint32_t>(response.peers_size()) + 1));
  };
  context_.endpoint.call(holders[0], std::move(request), kCallTimeout, hear);
}

pb::Response BlobFetcher::refer(const pb::FindPeers& request) {
  if (request.asker() >= kMaxWorkers) throw BadInput("there is no worker {}", request.asker());
  const std::vector<WorkerNumber> ancestors =
      referrals_.refer(blob_id(request.blob()).low, static_cast<WorkerNumber>(request.asker()),
                       context_.runtime.now(), request.domain());
  pb::Response response;
  response.mutable_peers()->Add(ancestors.begin(), ancestors.end());
  return response;
}

void BlobFetcher::serve(pb::Request request, Endpoint::Respond respond) {
  Reader reader{std::move(request), std::move(respond), context_.runtime.now() + kLongestWait};
  if (answer(reader)) return;
  if (readers_.size() == kMaxReaders)
    return disk_service_.serve(std::move(reader.request), std::move(reader.respond));
  readers_.push_back(std::move(reader));
  answer_readers();
}

// Returns false if the reader must wait, for its chunk or for room to send it. A chunk is passed on
// before its blob can be checked, so each receiver checks the whole blob for itself.
bool BlobFetcher::answer(Reader& reader) {
  const pb::ReadBlob& read = reader.request.read_blob();
  const BlobId id = blob_id(read.blob());
  const auto arrival = arrivals_.find(id);
  const Blob loaded = in_memory(id);
  std::optional<ByteView> bytes;
  if (loaded) bytes = *loaded;
  if (!bytes && find_elsewhere_) bytes = find_elsewhere_(id);
  const bool is_coming =
      arrival != arrivals_.end() && (read.depth() == 0 || arrival->second.depth < read.depth());
  if ((!bytes && !is_coming) || context_.runtime.now() >= reader.until) {
    disk_service_.serve(std::move(reader.request), std::move(reader.respond));
    return true;
  }
  if (!bytes && arrival->second.received) bytes = *arrival->second.received;
  const uint64_t size = bytes_in(read);
  if (!bytes || size == 0 || read.offset() + size > bytes->size() ||
      context_.endpoint.transport().backlog() > context_.budget.sending) {
    return false;
  }
  pb::Response response;
  response.set_data(bytes->data() + read.offset(), size);
  reader.respond(std::move(response));
  return true;
}

void BlobFetcher::answer_readers() {
  readers_.remove_if([this](Reader& reader) { return answer(reader); });
  if (!readers_.empty())
    next_answers_.start(context_.runtime, kAnswerPeriod, [this] { answer_readers(); });
}

}  // namespace ferry
