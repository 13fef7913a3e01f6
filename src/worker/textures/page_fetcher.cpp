#include "worker/textures/page_fetcher.h"

#include <algorithm>
#include <set>

#include "base/system/activity.h"
#include "worker/textures/page_proxies.h"

namespace ferry {
namespace {

// This many pages in flight keep disks and links busy during a batched round trip.
constexpr size_t kPagesOutPerThread = 2048;
// A silent call is first repeated well before the time after which a home retries.
constexpr Duration kTimeout = 2s;
// A call that has been silent for this long is reported as trouble.
constexpr Duration kLongWait = 30s;
// A page is given up once it has failed this many times, over at least kTimeout.
constexpr int kMaxFailures = 4;
constexpr Duration kPauseAfterAFailure = 100ms;
// A server that has declined a call is reached through proxies for this long.
constexpr Duration kBusyTime = 10s;
// The memory of a page that a peer waits for, with its share of that peer's call.
constexpr size_t kBytesForAPeersPage = 512;

PageName page_of(const LoadedJob& job, const TexelRead& read) {
  const Asset& texture = job.frame->scene->assets()[read.asset].asset;
  return {texture.blob, read.quad.page.offset, read.quad.page.bytes, texture.fingerprint};
}

}  // namespace

PageFetcher::PageFetcher(const WorkerContext& context, JobStats& stats, const JobLoader& loader,
                         PageCache& cache, Handlers handlers)
    : context_(context),
      stats_(stats),
      loader_(loader),
      cache_(cache),
      handlers_(std::move(handlers)) {}

void PageFetcher::park(std::vector<ParkedHit> hits) {
  const ScopedActivity doing(Activity::kPaging);
  for (ParkedHit& hit : hits) {
    memory_ += hit.memory();
    memory_by_job_[hit.ticket.job] += hit.memory();
    ++hits_;
    place(std::move(hit));
  }
  ask_more();
}

void PageFetcher::release(const ParkedHit& hit) {
  FERRY_ASSERT(hits_ > 0 && hit.memory() <= memory_);
  memory_ -= hit.memory();
  --hits_;
  if ((memory_by_job_[hit.ticket.job] -= hit.memory()) == 0) memory_by_job_.erase(hit.ticket.job);
}

size_t PageFetcher::waiting_memory(uint32_t job) const {
  const auto found = memory_by_job_.find(job);
  return found == memory_by_job_.end() ? 0 : found->second;
}

// Requests all the pages that the hit lacks, and queues the hit on one of them.
void PageFetcher::place(ParkedHit hit) {
  const LoadedJob* job = loader_.ready(hit.ticket.job);
  if (job == nullptr) return release(hit);
  Wanted* awaited = nullptr;
  for (TexelRead& read : hit.reads) {
    if (read.texels) continue;
    const PageName page = page_of(*job, read);
    if (Texels texels; job->scene->pages.read(page.texture, read.quad, texels)) {
      read.texels = texels;
      continue;
    }
    const auto [entry, is_new] = wanted_.try_emplace(page);
    if (is_new) unasked_.push_back(entry->first);
    awaited = &entry->second;
    awaited->job = hit.ticket.job;
    awaited->asset = read.asset;
    awaited->is_urgent |= hit.ticket.pass() == 0;
  }
  if (awaited == nullptr) return ready_.push_back(std::move(hit));
  awaited->hits.push_back(std::move(hit));
}

void PageFetcher::want_for_a_peer(const PageName& page, WorkerNumber server, bool is_urgent,
                                  Runtime::Task done) {
  if (waiting_peers_ * kBytesForAPeersPage >= context_.budget.referrals()) return done();
  const auto [entry, is_new] = wanted_.try_emplace(page);
  if (is_new) unasked_.push_back(page);
  Wanted& wanted = entry->second;
  wanted.server = server;
  wanted.is_urgent |= is_urgent;
  wanted.peers.push_back(std::move(done));
  ++waiting_peers_;
}

std::shared_ptr<PageFetcher::Ready> PageFetcher::take_ready(size_t most, size_t most_bytes) {
  const ScopedActivity doing(Activity::kPaging);
  std::vector<ParkedHit> hits;
  for (size_t bytes = 0; !ready_.empty() && hits.size() < most && bytes < most_bytes;
       ready_.pop_front()) {
    const uint32_t job = ready_.front().ticket.job;
    if (!hits.empty() && job != hits.front().ticket.job) break;
    bytes += allocated_bytes(ready_.front().reads);
    release(ready_.front());
    if (loader_.ready(job) != nullptr) hits.push_back(std::move(ready_.front()));
  }
  if (hits.empty()) return nullptr;

  std::ranges::stable_sort(hits, {}, &ParkedHit::ticket);
  const auto ready = std::make_shared<Ready>();
  for (const ParkedHit& hit : hits) {
    ready->hits.add(hit.ticket, hit.path, hit.hit, hit.instance ? &*hit.instance : nullptr);
    for (const TexelRead& read : hit.reads) ready->texels.add(read);
  }
  return ready;
}

void PageFetcher::describe(uint32_t job, pb::JobReport& report) const {
  const auto oldest = std::ranges::find(asked_, job, &Asked::job);
  if (oldest == asked_.end()) return;
  if (context_.runtime.now() - oldest->at >= context_.cluster.stretched(kLongWait))
    report.set_trouble(fmt::format("its rays wait for texture pages from {}", oldest->address));
}

void PageFetcher::review() {
  if (stranded_.empty()) return;
  unasked_.insert(unasked_.end(), stranded_.begin(), stranded_.end());
  stranded_.clear();
  ask_more();
}

void PageFetcher::ask_more() {
  const size_t most_out = kPagesOutPerThread * context_.options.threads;
  do {
    for (const PageName& name : std::exchange(unasked_, {})) {
      Wanted& wanted = wanted_.at(name);
      choose_mode(name, wanted);
      const WorkerNumber source = source_of(wanted);
      if (context_.cluster.address_of(source) != nullptr) {
        queues_.add({source, wanted.mode}, name);
      } else if (loader_.is_held(wanted.job)) {
        stranded_.push_back(name);
      } else {
        give_up(name);
      }
    }
    while (queues_.pages_in_calls() < most_out) {
      const std::optional<PageQueues::Call> next =
          queues_.start(context_.cluster.live_workers.size());
      if (!next) break;
      call(*next);
    }
  } while (!unasked_.empty());
}

bool PageFetcher::is_busy(WorkerNumber server) const {
  const auto declined = declined_at_.find(server);
  return declined != declined_at_.end() && context_.runtime.now() - declined->second < kBusyTime;
}

// A page that has failed once is asked of its server alone.
void PageFetcher::choose_mode(const PageName& name, Wanted& wanted) const {
  if (wanted.mode == pb::ReadPages::MUST_SERVE) return;
  const WorkerNumber server = server_of(wanted);
  wanted.mode = pb::ReadPages::MAY_DECLINE;
  if (!is_busy(server) && wanted.peers.empty()) return;
  wanted.proxy = proxy_for(name, context_.cluster, context_.options.grid_columns);
  const bool is_last_hop = wanted.proxy == kNoWorker || wanted.proxy == server ||
                           server == context_.cluster.number || server == kNoWorker;
  wanted.mode = is_last_hop ? pb::ReadPages::MUST_SERVE : pb::ReadPages::AS_PROXY;
}

WorkerNumber PageFetcher::source_of(const Wanted& wanted) const {
  return wanted.mode == pb::ReadPages::AS_PROXY ? wanted.proxy : server_of(wanted);
}

WorkerNumber PageFetcher::server_of(const Wanted& wanted) const {
  if (wanted.job == 0) return wanted.server;
  const LoadedJob* job = loader_.ready(wanted.job);
  if (job == nullptr) return kNoWorker;
  const SceneIndex::AssetRecord& texture = job->frame->scene->assets()[wanted.asset];
  const WorkerNumber self = context_.cluster.number;
  const WorkerNumber server = (*job->servers)[texture.home];
  const WorkerNumber supplier = (*job->suppliers)[texture.home];
  if (wanted.failures > 0 || server == self || context_.cluster.address_of(supplier) == nullptr)
    return server;
  return supplier == self || texture.asset.blob.low % 2 == 1 ? supplier : server;
}

bool PageFetcher::has_moved(const PageQueues::Call& call) const {
  return std::ranges::any_of(call.pages, [&](const PageName& name) {
    return source_of(wanted_.at(name)) != call.source.first;
  });
}

// The pages will be asked for afresh, and have not failed.
void PageFetcher::take_back(const PageQueues::Call& call) {
  unasked_.insert(unasked_.end(), call.pages.begin(), call.pages.end());
  queues_.finish(call);
}

void PageFetcher::call(const PageQueues::Call& call) {
  const auto [source, mode] = call.source;
  const Address* address = context_.cluster.address_of(source);
  if (address == nullptr || has_moved(call)) return take_back(call);
  if (mode == pb::ReadPages::MAY_DECLINE && is_busy(source)) return take_back(call);
  pb::Request request;
  pb::ReadPages& read = *request.mutable_read_pages();
  read.set_names(std::string(text_of(bytes_of(call.pages))));
  read.set_asker(context_.cluster.number);
  read.set_mode(mode);
  bool is_urgent = false;
  for (const PageName& name : call.pages) {
    const Wanted& wanted = wanted_.at(name);
    is_urgent |= wanted.is_urgent;
    if (mode == pb::ReadPages::AS_PROXY) read.add_servers(server_of(wanted));
  }
  read.set_is_urgent(is_urgent);
  const auto asked = asked_.insert(
      asked_.end(), {call, *address, wanted_.at(call.pages.front()).job, context_.runtime.now()});
  const Duration timeout = context_.cluster.stretched(kTimeout);
  // Only a proxy is given up for its silence, since there is still the server to ask.
  const auto is_still_wanted = [this, asked, timeout] {
    return !has_moved(asked->call) && (asked->call.source.second != pb::ReadPages::AS_PROXY ||
                                       context_.runtime.now() - asked->at < timeout);
  };
  context_.endpoint.call_in_batch(
      *address, std::move(request), timeout, is_still_wanted,
      [this, asked](const pb::Response& response) {
        const Asked answered = std::move(*asked);
        asked_.erase(asked);
        hear(answered, response);
      },
      is_urgent);
}

void PageFetcher::hear(const Asked& asked, const pb::Response& response) {
  const PageQueues::Call& call = asked.call;
  if (call.source.first != context_.cluster.number && loader_.is_planned(asked.job))
    stats_.counters(asked.job).texture_bytes += response.data().size();
  if (call.source.first != context_.cluster.number) fetched_bytes_ += response.data().size();
  // A source that has gone is not asked again, so its pages need no pause.
  if (response.error().empty() || context_.cluster.address_of(call.source.first) == nullptr)
    return finish(call, response);
  context_.runtime.after(kPauseAfterAFailure, [this, call, response] { finish(call, response); });
}

void PageFetcher::finish(const PageQueues::Call& call, const pb::Response& response) {
  const ScopedActivity doing(Activity::kPaging);
  const bool is_declined =
      call.source.second == pb::ReadPages::MAY_DECLINE && !response.pages_left_out().empty();
  if (is_declined) declined_at_[call.source.first] = context_.runtime.now();
  if (is_declined || (!response.error().empty() && has_moved(call))) {
    take_back(call);
  } else {
    queues_.finish(call);
    take_reply(call, response);
  }
  ask_more();
  handlers_.on_change();
}

void PageFetcher::take_reply(const PageQueues::Call& call, const pb::Response& response) {
  if (!response.error().empty())
    context_.runtime.warn("cannot get texture pages: {}", response.error());
  ByteView rest = bytes_of(response.data());
  auto left_out = response.pages_left_out().begin();
  for (size_t i = 0; i < call.pages.size(); ++i) {
    const PageName& name = call.pages[i];
    if (response.malformed_page() == text_of(bytes_of(std::span(&name, 1)))) condemn(name);
    if (left_out != response.pages_left_out().end() && *left_out == i) {
      ++left_out;
      fail(name);
      continue;
    }
    const ByteView page = rest.first(min<size_t>(name.bytes, rest.size()));
    rest = rest.subspan(page.size());
    if (page.size() == name.bytes && is_intact_page(page, name.fingerprint, name.offset)) {
      accept(name, page);
    } else {
      fail(name);
    }
  }
}

void PageFetcher::condemn(const PageName& name) {
  if (const LoadedJob* job = loader_.ready(wanted_.at(name).job)) {
    handlers_.on_malformed(job->id, fmt::format("the texture {} is malformed; bake the scene again",
                                                name.texture.hex()));
  }
}

void PageFetcher::tell_peers(Wanted& wanted) {
  waiting_peers_ -= wanted.peers.size();
  for (const Runtime::Task& done : std::exchange(wanted.peers, {})) done();
}

void PageFetcher::accept(const PageName& name, ByteView page) {
  cache_.insert(name.texture, name.offset, page);
  Wanted wanted = std::move(wanted_.extract(name).mapped());
  for (ParkedHit& hit : wanted.hits) {
    const LoadedJob* job = loader_.ready(hit.ticket.job);
    for (TexelRead& read : hit.reads) {
      if (job == nullptr) break;
      if (name == page_of(*job, read)) read.texels = read.quad.read(page);
    }
    place(std::move(hit));
  }
  tell_peers(wanted);
}

void PageFetcher::fail(const PageName& name) {
  Wanted& wanted = wanted_.at(name);
  const Instant now = context_.runtime.now();
  // A proxy's failure does not count, since the server may still have the page. If the server
  // fails, peers ask it for themselves, since they may know of another by now.
  if (wanted.mode != pb::ReadPages::AS_PROXY) {
    if (wanted.job == 0) return give_up(name);
    tell_peers(wanted);
    if (wanted.failures++ == 0) wanted.first_failure = now;
  }
  wanted.mode = pb::ReadPages::MUST_SERVE;
  if (wanted.failures >= kMaxFailures &&
      now - wanted.first_failure >= context_.cluster.stretched(kTimeout))
    return give_up(name);
  unasked_.push_back(name);
}

void PageFetcher::give_up(const PageName& name) {
  Wanted& wanted = wanted_.at(name);
  tell_peers(wanted);
  std::set<Ticket> lost;
  for (const ParkedHit& hit : wanted.hits) {
    release(hit);
    lost.insert(hit.ticket);
  }
  wanted_.erase(name);
  for (const Ticket& ticket : lost) handlers_.on_lost(ticket);
}

}  // namespace ferry
