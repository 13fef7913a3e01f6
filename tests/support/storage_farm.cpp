#include "support/storage_farm.h"

namespace ferry::testing {
namespace {

constexpr Duration kTick = 20ms;
constexpr uint64_t kTicksPerHeartbeat = 20;

std::string name_of(WorkerNumber worker) { return fmt::format("worker-{}", worker); }

}  // namespace

std::vector<Disk::Entry> StockedDisk::list(const std::string& folder) const {
  std::vector<Entry> entries = disk_.list(folder);
  if (folder != "blobs") return entries;
  for (const BlobId& id : stock_) entries.push_back({id.hex(), 1});
  return entries;
}

StorageNode::StorageNode(World& world, simulator::Ledger& ledger, WorkerNumber number,
                         std::vector<BlobId> stock)
    : options{.memory = kGigabyte},
      process(world.timeline, world.hardware, 0, [](const std::string&) {}),
      transport(world.timeline, world.network, process, name_of(number)),
      disk(world, ledger, number, std::move(stock)),
      endpoint(process, transport, {[this](pb::Request request, const Endpoint::Respond& respond) {
                 ++calls[request.call_case()];
                 if (request.has_ping()) return respond({});
                 const bool is_read = request.has_read_blob();
                 storage.serve(std::move(request), [this, is_read, respond](pb::Response response) {
                   if (is_read) bytes_served += response.data().size();
                   if (meddle) meddle(response);
                   respond(std::move(response));
                 });
               }}) {
  context.cluster.leader = "leader";
  context.cluster.number = number;
}

StorageFarm::StorageFarm(WorkerNumber workers, const Stock& stock, WorkerNumber in_a_domain)
    : in_a_domain_(in_a_domain),
      endpoint_(leader_.process, transport_,
                {[this](const pb::Request& request, const Endpoint::Respond& respond) {
                  directory.serve(request.locate_blobs(), respond);
                }}),
      nodes_(workers),
      incarnations_(workers) {
  world.run_for(1s);
  for (WorkerNumber worker = 0; worker < workers; ++worker)
    start(worker, stock ? stock(worker) : std::vector<BlobId>{});
  const bool are_up = run_until([&] { return membership.up().size() == workers; });
  FERRY_ASSERT(are_up);
}

void StorageFarm::start(WorkerNumber worker, std::vector<BlobId> stock) {
  nodes_[worker] = std::make_unique<StorageNode>(world, ledger_, worker, std::move(stock));
  std::map<WorkerNumber, ClusterView::Peer> peers;
  for (size_t peer = 0; peer < nodes_.size(); ++peer) {
    const auto number = static_cast<WorkerNumber>(peer);
    peers[number] = {name_of(number)};
  }
  nodes_[worker]->context.cluster.set_live_workers(std::move(peers));
  ++incarnations_[worker];
  hear(worker);
}

void StorageFarm::restart(WorkerNumber worker, std::vector<BlobId> stock) {
  kill(worker);
  start(worker, std::move(stock));
}

void StorageFarm::hear(WorkerNumber worker) {
  pb::Heartbeat heartbeat;
  heartbeat.set_term(leader_.election.term());
  heartbeat.set_free_bytes(nodes_[worker]->disk.space().free_bytes);
  heartbeat.set_volume(worker);
  heartbeat.set_blob_changes(nodes_[worker]->blobs.changes());
  pb::WorkerRecord& record = *heartbeat.mutable_worker();
  record.set_name(name_of(worker));
  record.set_address(name_of(worker));
  record.set_domain(name_of(worker / in_a_domain_));
  record.set_memory(kGigabyte);
  record.set_threads(1);
  record.set_incarnation(incarnations_[worker]);
  membership.hear(heartbeat);
}

void StorageFarm::tick() {
  const uint64_t before = context.blob_steps;
  for (size_t worker = ticks_++ % kTicksPerHeartbeat; worker < nodes_.size();
       worker += kTicksPerHeartbeat) {
    if (nodes_[worker] && !nodes_[worker]->process.is_paused())
      hear(static_cast<WorkerNumber>(worker));
  }
  membership.review();
  gc.review();
  shots.review(copier, [this](uint32_t job) { return unfinished_jobs.contains(job); });
  world.run_for(kTick);
  most_steps_in_a_tick = max(most_steps_in_a_tick, context.blob_steps - before);
}

void StorageFarm::run_for(Duration duration) {
  for (; duration > Duration{}; duration -= kTick) tick();
}

bool StorageFarm::run_until(const std::function<bool()>& condition) {
  for (Duration waited{}; waited < 1min && !condition(); waited += kTick) tick();
  return condition();
}

size_t StorageFarm::count_copies(const BlobId& id) const {
  return std::ranges::count_if(nodes_,
                               [&](const auto& node) { return node && node->blobs.has(id); });
}

size_t StorageFarm::count_calls(pb::Request::CallCase call) const {
  size_t count = 0;
  for (const auto& node : nodes_) count += node ? node->calls[call] : 0;
  return count;
}

}  // namespace ferry::testing
