#include "worker/textures/page_server.h"

#include <set>

#include "base/system/activity.h"
#include "store/byte_stream.h"
#include "worker/textures/page_queues.h"

namespace ferry {
namespace {

constexpr size_t kMaxPagesRead = 256;
// A page that is read alone costs five times as much, so calls wait this long to form a batch.
constexpr Duration kGathering = 4ms;
// A holder's allowance is one budget for sending in this time, and it may all be spent at once.
constexpr Duration kAllowancePeriod = 4s;
// It may also send so many pages for each that it has fetched from a peer.
constexpr uint64_t kSentForFetched = 2;

std::vector<PageName> names_in(const pb::ReadPages& request) {
  std::vector<PageName> names;
  for (ByteReader reader(bytes_of(request.names())); !reader.empty();) {
    names.push_back(reader.get<PageName>());
    if (names.size() > kMaxPagesInACall || names.back().bytes > kMaxPageBytes)
      throw BadInput("too much was asked for");
  }
  return names;
}

}  // namespace

std::span<uint8_t> PageServer::Call::room_for(const PageName& name, size_t place) {
  return {reinterpret_cast<uint8_t*>(&pages[place]), name.bytes};
}

void PageServer::serve(const pb::ReadPages& request, Endpoint::Respond respond) {
  const ScopedActivity doing(Activity::kPaging);
  if (request.mode() == pb::ReadPages::AS_PROXY) return serve_as_proxy(request, std::move(respond));
  const uint64_t key = hash_of(hash_text(request.names()), request.asker(), request.mode());
  if (const auto repeated = waiting_by_key_.find(key); repeated != waiting_by_key_.end()) {
    repeated->second->respond = std::move(respond);
    return;
  }
  Call call{.key = key, .names = names_in(request), .respond = std::move(respond)};
  call.insists = request.mode() == pb::ReadPages::MUST_SERVE;
  if (!call.insists && request.asker() != context_.cluster.number && declines(call.names)) {
    pb::Response response;
    for (uint32_t place = 0; place < call.names.size(); ++place) response.add_pages_left_out(place);
    return call.respond(std::move(response));
  }
  if (!is_link_full()) {
    Call at_once = call;
    fill_from_cache(at_once);
    if (at_once.lacking.empty()) return answer(at_once);
  }
  // The asker repeats a call that is dropped, but would count a refusal against its pages.
  if (waiting_by_key_.size() >= PageQueues::kMaxCallsAtAHolder) return;
  std::vector<PageName> absent;
  for (const PageName& name : call.names) {
    if (partial_ != nullptr && partial_->stands_in_for(name.texture) && !partial_->has(name) &&
        (call.insists || !cache_.contains(name.texture, name.offset)))
      absent.push_back(name);
  }
  if (absent.empty()) return enqueue(std::move(call));
  const auto parked = std::make_shared<Call>(std::move(call));
  waiting_by_key_[key] = parked.get();
  partial_->fetch(absent, [this, parked](const std::string& error) {
    waiting_by_key_.erase(parked->key);
    if (!error.empty()) return parked->respond(error_response(error));
    enqueue(std::move(*parked));
  });
}

void PageServer::enqueue(Call call) {
  Call& waiting = waiting_.emplace_back(std::move(call));
  waiting_by_key_[waiting.key] = &waiting;
  if (is_under_way_) return;
  is_under_way_ = true;
  context_.runtime.after(kGathering, [this] { start_reading(); });
}

// A call that is not declined is charged to the allowance.
bool PageServer::declines(std::span<const PageName> names) {
  // With two askers, a proxy would spare it one copy of a page at most, and cost a hop and a cache.
  constexpr size_t kLeastWorkersForProxies = 4;
  if (context_.cluster.live_workers.size() < kLeastWorkersForProxies) return false;
  // A proxy with a cache like this one would lose a call's first pages before its last had come.
  if (context_.budget.pages < kMaxPagesInACall * kMaxPageBytes) return false;
  const Instant now = context_.runtime.now();
  const auto time_of = [&](uint64_t bytes) {
    return kAllowancePeriod * static_cast<int64_t>(bytes) /
           static_cast<int64_t>(context_.budget.sending);
  };
  const uint64_t earned = min(fetcher_.fetched_bytes() - fetched_bytes_, context_.budget.sending);
  fetched_bytes_ = fetcher_.fetched_bytes();
  allowance_spent_until_ =
      std::max(allowance_spent_until_ - time_of(kSentForFetched * earned), now);
  if (allowance_spent_until_ - now > kAllowancePeriod) {
    if (now - last_declined_ > 1min)
      context_.runtime.info("many workers want its textures, so they pass them on to each other");
    last_declined_ = now;
    return true;
  }
  uint64_t bytes = 0;
  for (const PageName& name : names)
    bytes += cache_.contains(name.texture, name.offset) ? name.bytes : 0;
  allowance_spent_until_ += time_of(bytes);
  return false;
}

void PageServer::serve_as_proxy(const pb::ReadPages& request, Endpoint::Respond respond) {
  const std::vector<PageName> names = names_in(request);
  if (request.servers_size() != std::ssize(names)) throw BadInput("a page has no server");
  const Runtime::Task count_one =
      countdown(names.size() + 1,
                [this, names, respond = std::move(respond)] { answer_from_cache(names, respond); });
  auto next_server = request.servers().begin();
  for (const PageName& name : names) {
    const auto server = static_cast<WorkerNumber>(*next_server++);
    if (cache_.contains(name.texture, name.offset)) {
      count_one();
    } else {
      fetcher_.want_for_a_peer(name, server, request.is_urgent(), count_one);
    }
  }
  count_one();
  fetcher_.ask_more();
}

// A page that is left out costs its busy server a call, so a proxy bears twice the usual backlog.
void PageServer::answer_from_cache(std::span<const PageName> names,
                                   const Endpoint::Respond& respond) const {
  const bool has_room = context_.endpoint.transport().backlog() <= 2 * context_.budget.sending;
  pb::Response response;
  std::array<uint8_t, kMaxPageBytes> room{};
  for (uint32_t place = 0; place < names.size(); ++place) {
    const std::span page(room.data(), names[place].bytes);
    if (has_room && cache_.copy(names[place].texture, names[place].offset, page)) {
      response.mutable_data()->append(text_of(page));
    } else {
      response.add_pages_left_out(place);
    }
  }
  respond(std::move(response));
}

void PageServer::fill_from_cache(Call& call) const {
  size_t bytes = 0;
  for (const PageName& name : call.names) bytes += name.bytes;
  call.pages.resize(bytes);
  size_t place = 0;
  for (const PageName& name : call.names) {
    const std::span<uint8_t> page = call.room_for(name, place);
    if (!cache_.copy(name.texture, name.offset, page) ||
        (call.insists && !is_intact_page(page, name.fingerprint, name.offset))) {
      call.lacking.emplace_back(name, place);
    }
    place += name.bytes;
  }
}

bool PageServer::is_link_full() const {
  return context_.endpoint.transport().backlog() > context_.budget.sending;
}

void PageServer::start_reading() {
  const ScopedActivity doing(Activity::kPaging);
  if (is_link_full()) return context_.runtime.after(kGathering, [this] { start_reading(); });
  const auto calls = std::make_shared<std::vector<Call>>();
  const size_t most = min(kMaxPagesRead, context_.budget.sending / 2 / kMaxPageBytes);
  // When many workers want a page, most calls find that an earlier call has had it read.
  for (size_t pages = 0; pages <= most && !waiting_.empty() && !is_link_full();) {
    Call call = std::move(waiting_.front());
    waiting_.pop_front();
    waiting_by_key_.erase(call.key);
    fill_from_cache(call);
    if (call.lacking.empty()) {
      answer(call);
    } else {
      pages += call.names.size();
      std::erase_if(call.lacking, [&](const auto& page) {
        if (partial_ == nullptr || !partial_->stands_in_for(page.first.texture)) return false;
        call.partial.push_back(page);
        return true;
      });
      calls->push_back(std::move(call));
    }
  }
  if (calls->empty()) return go_on_reading();
  context_.runtime.run_in(
      Runtime::Pool::kDisk,
      [this, calls] {
        read_lacking(context_.blobs, *calls);
        for (Call& call : *calls) read_partial(call);
      },
      [this, calls] {
        const ScopedActivity answering(Activity::kPaging);
        for (Call& call : *calls) {
          for (const auto& [name, place] : call.lacking) {
            if (call.error.empty())
              cache_.insert(name.texture, name.offset, call.room_for(name, place));
          }
          answer(call);
        }
        go_on_reading();
      });
}

void PageServer::go_on_reading() {
  is_under_way_ = !waiting_.empty();
  if (is_under_way_) start_reading();
}

void PageServer::read_lacking(const BlobStore& blobs, std::vector<Call>& calls) {
  const ScopedActivity doing(Activity::kPaging);
  std::vector<BlobStore::Part> parts;
  for (Call& call : calls) {
    for (const auto& [name, place] : call.lacking)
      parts.push_back({name.texture, name.offset, call.room_for(name, place)});
  }
  blobs.read_parts(parts);
  std::set<BlobId> examined;
  auto next = parts.begin();
  for (Call& call : calls) {
    for (const auto& [name, place] : call.lacking) {
      const BlobStore::Part& part = *next++;
      if (part.error.empty() && is_intact_page(part.into, name.fingerprint, name.offset)) continue;
      call.error = part.error.empty()
                       ? blobs.name_of(name.texture) + " has a page that fails its checksum"
                       : part.error;
      if (!examined.insert(name.texture).second) continue;
      if (blobs.is_as_made(part)) {
        call.malformed = text_of(bytes_of(std::span(&name, 1)));
      } else if (part.error.empty()) {
        blobs.doubt(name.texture);
      }
    }
  }
}

void PageServer::read_partial(Call& call) const {
  for (const auto& [name, place] : call.partial) {
    if (!partial_->read(name, call.room_for(name, place)))
      call.error = "a page must be fetched again";
    call.lacking.emplace_back(name, place);
  }
}

void PageServer::answer(Call& call) {
  pb::Response response = error_response(call.error);
  if (call.error.empty()) response.set_data(std::move(call.pages));
  response.set_malformed_page(call.malformed);
  call.respond(std::move(response));
}

}  // namespace ferry
