#include "worker/page_fetcher.h"

#include "base/activity.h"

namespace ferry {
namespace {

// Few enough that hits gather into large groups while these are out.
constexpr size_t kGroupsPerThread = 12;
constexpr size_t kMaxGroupBytes = 32 * kKilobyte;
constexpr Duration kPageTimeout = 20s;

size_t memory_of(const ParkedHits& hits) { return hits.pages.size() * 48 + hits.bundle.memory(); }

pb::Request request_for(const SceneIndex& scene, const std::vector<PageName>& pages) {
  pb::Request request;
  pb::ReadPages::Texture* texture = nullptr;
  for (size_t i = 0; i < pages.size(); ++i) {
    if (i == 0 || pages[i].asset != pages[i - 1].asset) {
      texture = request.mutable_read_pages()->add_textures();
      texture->set_blob(scene.assets()[pages[i].asset].asset.blob.hex());
    }
    texture->add_offsets(pages[i].offset);
    texture->add_sizes(pages[i].bytes);
  }
  return request;
}

}  // namespace

PageFetcher::PageFetcher(WorkerContext& context, const Stage& stage, Handlers handlers)
    : context_(context), stage_(stage), handlers_(std::move(handlers)) {}

void PageFetcher::park(ParkedHits hits) {
  const Doing doing(Activity::kPaging);
  if (!waiting_.empty()) {
    ParkedHits& last = waiting_.back();
    if (const size_t memory = memory_of(last);
        last.bundle.job() == hits.bundle.job() && memory < kMaxGroupBytes &&
        last.pages.size() + hits.pages.size() <= ParkedHits::kMaxPages) {
      waiting_memory_ -= memory;
      last.bundle.add(hits.bundle);
      last.pages.merge(hits.pages);
      last.insistent |= hits.insistent;
      hits = std::move(last);
      waiting_.pop_back();
    }
  }
  waiting_memory_ += memory_of(hits);
  waiting_.push_back(std::move(hits));
  request_more();
}

std::shared_ptr<PageFetcher::Group> PageFetcher::take_ready() {
  if (ready_.empty()) return nullptr;
  std::shared_ptr<Group> group = std::move(ready_.front());
  ready_.pop_front();
  return group;
}

void PageFetcher::give_back(const Group& group) {
  --groups_out_;
  reply_bytes_ -= group.page_bytes;
  request_more();
}

void PageFetcher::request_more() {
  while (!waiting_.empty() && groups_out_ < kGroupsPerThread * context_.options.threads &&
         reply_bytes_ < context_.budget.replies) {
    const auto group = std::make_shared<Group>(Group{std::move(waiting_.front())});
    waiting_.pop_front();
    waiting_memory_ -= memory_of(group->hits);
    if (const StagedJob* job = stage_.ready(group->job())) request(*job, group);
  }
}

void PageFetcher::request(const StagedJob& job, const std::shared_ptr<Group>& group) {
  const Doing doing(Activity::kPaging);
  const SceneIndex& scene = *job.frame->scene;
  std::map<WorkerNumber, std::vector<PageName>> by_server;
  for (const PageName& page : group->hits.pages) {
    const SceneIndex::AssetRecord& record = scene.assets()[page.asset];
    if (!group->hits.insistent && job.scene->pages.contains(record.asset.blob, page.offset))
      continue;
    by_server[(*job.servers)[record.home]].push_back(page);
    group->page_bytes += page.bytes;
  }
  ++groups_out_;
  reply_bytes_ += group->page_bytes;

  group->calls = 1;
  for (const auto& [server, pages] : by_server) {
    const Address* address = context_.standing.address_of(server);
    group->failed |= address == nullptr;
    if (group->failed) break;
    ++group->calls;
    const bool remote = server != context_.standing.number;
    context_.endpoint.call(*address, request_for(scene, pages), kPageTimeout,
                           [this, job, group, asked = pages, remote](pb::Response response) {
                             if (Tally& tally = context_.tallies[group->job()]; remote) {
                               tally.texture_bytes += response.data().size();
                               tally.messages += 2;
                             }
                             if (!accept(job, *group, asked, std::move(*response.mutable_data()))) {
                               context_.runtime.warn("cannot get texture pages: {}",
                                                     response.error());
                               group->failed = true;
                             }
                             finish_call(group);
                           });
  }
  context_.runtime.after({}, [this, group] { finish_call(group); });
}

bool PageFetcher::accept(const StagedJob& job, Group& group, const std::vector<PageName>& pages,
                         std::string data) {
  const Doing doing(Activity::kPaging);
  ByteView rest =
      bytes_of(*group.pinned.replies.emplace_back(std::make_unique<std::string>(std::move(data))));
  for (const PageName& name : pages) {
    if (rest.size() < name.bytes || !is_intact_page(rest.first(name.bytes), name.offset))
      return false;
    group.pinned.pages[name.key()] = rest.first(name.bytes);
    job.scene->pages.insert(job.frame->scene->assets()[name.asset].asset.blob, name.offset,
                            rest.first(name.bytes));
    rest = rest.subspan(name.bytes);
  }
  return true;
}

void PageFetcher::finish_call(const std::shared_ptr<Group>& group) {
  if (--group->calls > 0) return;
  if (group->failed) {
    group->hits.bundle.for_each_share(
        [&](const Ticket& ticket, ByteView) { handlers_.on_lost(ticket); });
    give_back(*group);
  } else {
    ready_.push_back(group);
  }
  handlers_.on_ready();
}

}  // namespace ferry
