#include "import/usd/stream.h"

#include <tbb/task_arena.h>

#include "import/bounded_tasks.h"
#include "import/image_file.h"
#include "import/invertible.h"
#include "import/usd/geometry.h"
#include "import/usd/prototypes.h"
#include "shading/shot_json.h"

namespace ferry::usd {
namespace {

// Runs `work`, and starts the message of a BadInput with `place` unless it has that already.
template <typename Work>
void blaming(const std::string& place, const Work& work) {
  try {
    work();
  } catch (const BadInput& error) {
    if (std::string_view(error.what()).starts_with(place)) throw;
    throw BadInput("{}: {}", place, error.what());
  }
}

class StreamReader {
 public:
  // A quarter of the memory is for the records that are being tessellated, and half for that work.
  StreamReader(uint64_t memory, SceneSink& sink, Warnings& warnings)
      : memory_(memory),
        sink_(sink),
        warnings_(warnings),
        materials_(sink_, warnings),
        prototypes_(sink, memory / 4),
        tasks_(max<uint64_t>(memory / 2 / kSmallWorkMemory, 1) - 1) {}

  void take(const Record& record) {
    const std::string& kind = record.kind();
    if (kind == "material") {
      blaming(record.place(), [&] { materials_.add(record); });
    } else if (kind == "mesh") {
      add_geometry(record, read_cage(record, materials_));
    } else if (kind == "curves") {
      add_geometry(record, read_curves(record, materials_));
    } else if (kind == "instances") {
      prototypes_.add_instances(record);
    } else if (kind == "warning") {
      warnings_.warn(record.place(), record.fields()["text"].text());
    } else if (kind == "error") {
      tasks_.finish();
      throw BadInput("{}: {}", record.place(), record.fields()["text"].text());
    } else {
      record.fields()["kind"].fail("\"{:.40}\" is not known", kind);
    }
  }

  ImportedShot finish(const Record& record) {
    tasks_.finish();
    const Json fields = record.fields();
    ImportedShot imported{.shot = parse_shot(fields["shot"].text(), record.place()),
                          .has_camera = fields["has_camera"].boolean_or(false),
                          .emission_may_be_ornament = true,
                          .is_animated = fields["is_animated"].boolean_or(false)};
    std::map<std::string, std::string> stored;
    for (const Json& file : fields["images"].elements()) {
      blaming(record.place(), [&] {
        stored[file["name"].text()] = sink_.add_shot_image(decode_image(open_file(file), kColorImage));
      });
    }
    for (Light& light : imported.shot.lights) {
      if (auto* sky = std::get_if<EnvironmentLight>(&light.source)) sky->image = stored[sky->image];
    }
    return imported;
  }

 private:
  // Small records are tessellated side by side, each within this much. Any other is tessellated
  // alone, though on all the threads.
  static constexpr uint64_t kSmallWorkMemory = 16 * kMegabyte;
  static constexpr uint64_t kSmallRecord = 256 * kKilobyte;

  static bool is_displaced(const Curves&) { return false; }
  static bool is_displaced(const Cage& cage) {
    return std::ranges::any_of(cage.parts, [](const CagePart& p) { return !!p.displacement; });
  }

  template <typename Geometry>
  void add_geometry(const Record& record, Geometry geometry) {
    const std::vector<Transform> given = record.array<Transform>(record.fields()["transform"]);
    const AssetKey prototype = prototypes_.receive_geometry(record);
    const std::optional<Transform> transform = invertible(given.empty() ? Transform{} : given[0]);
    if (!transform) return;

    const bool is_small = record.size() <= kSmallRecord && !is_displaced(geometry);
    auto work = [this, geometry = std::move(geometry), transform = *transform, prototype,
                 place = record.place()] {
      const MeshOutput output = [&](Mesh mesh) {
        sink_.add_mesh(std::move(mesh), transform, prototype, place);
      };
      blaming(place, [&] {
        if constexpr (std::is_same_v<Geometry, Cage>) {
          tessellate(geometry, memory_ / 2, output);
        } else {
          tessellate(geometry, output);
        }
      });
    };
    if (is_small) return tasks_.run(std::move(work));
    tasks_.finish();
    work();
  }

  const uint64_t memory_;
  UdimSink sink_;
  Warnings& warnings_;
  Materials materials_;
  Prototypes prototypes_;
  BoundedTasks tasks_;  // Last, so that its tasks end before what they use does.
};

}  // namespace

std::optional<ImportedShot> pour_stream(const ReadBytes& read_bytes, const std::string& file,
                                        uint64_t memory, SceneSink& sink, Warnings& warnings) {
  StreamReader reader(memory, sink, warnings);
  while (const std::optional<Record> record = Record::read(read_bytes, memory / 4, file)) {
    if (record->kind() == "shot") return reader.finish(*record);
    reader.take(*record);
  }
  return std::nullopt;
}

}  // namespace ferry::usd
