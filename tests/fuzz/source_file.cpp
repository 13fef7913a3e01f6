#include "fuzz/source_file.h"

#include "bake/baker.h"
#include "base/system/file.h"
#include "fuzz/fuzzer.h"
#include "fuzz/specimen.h"
#include "import/default_shot.h"
#include "shading/shot/shot_json.h"
#include "support/temporary_folder.h"

namespace ferry::fuzz {
namespace {

// It ends the bake of a scene that is sound, but big enough to be slow.
class SmallSink final : public SceneSink {
 public:
  explicit SmallSink(SceneSink& baker) : baker_(baker) {}

  void add_mesh(Mesh mesh, const Transform& transform, AssetKey prototype,
                const std::string& place) override {
    spend(mesh.triangles.size());
    baker_.add_mesh(std::move(mesh), transform, prototype, place);
  }
  void add_instance(uint64_t id, AssetKey prototype, const Course& to_world,
                    const std::string& place, std::string_view object, AssetKey nest) override {
    spend(1);
    baker_.add_instance(id, prototype, to_world, place, object, nest);
  }
  void add_texture(ImageSource source) override {
    spend(source.texels / 64);
    baker_.add_texture(std::move(source));
  }
  void add_mask(ImageSource source) override {
    spend(source.texels / 64);
    baker_.add_mask(std::move(source));
  }
  std::string add_shot_image(const TexelImage& image) override {
    return baker_.add_shot_image(image);
  }
  uint64_t importer_memory() const override { return baker_.importer_memory(); }
  std::filesystem::path scratch() const override { return baker_.scratch(); }

 private:
  void spend(uint64_t items) {
    if (items > left_) throw Failure("the scene is too big to be worth fuzzing");
    left_ -= items;
  }

  SceneSink& baker_;
  uint64_t left_ = 20'000;
};

// So that a refusal is a finding. No bake can refuse more light than a picture holds, since that
// depends on the shot. Such a scene must render at an exposure under which any float is dim.
void trace_own(Specimen& specimen) noexcept {
  try {
    specimen.trace();
  } catch (const BadInput& refusal) {
    FERRY_ASSERT(std::string_view(refusal.what()).find("a picture holds") !=
                 std::string_view::npos);
    specimen.shot.camera.exposure = 1e-30;
    specimen.trace();
  }
}

}  // namespace

std::filesystem::path write_source(std::string_view name, ByteView content) {
  static const testing::TemporaryFolder folder;
  if (std::filesystem::is_empty(folder.path())) {
    File::create(folder / "mesh.ply").append(seed_file("mesh.ply"));
    for (const char* image : {"image.jpg", "1001.jpg", "1012.jpg"})
      File::create(folder / image).append(seed_file("baseline.jpg"));
  }
  std::filesystem::remove(folder / name);
  File::create(folder / name).append(content);
  return folder / name;
}

void bake_and_trace(Importer import, const std::filesystem::path& path) {
  const testing::TemporaryFolder scratch;
  Specimen specimen;
  Baker baker({.memory = 256 * kMegabyte, .region_size = 16 * kKilobyte}, specimen.blobs,
              scratch.path());
  SmallSink sink(baker);
  Warnings warnings;
  ImportedShot imported = import(path, sink, warnings, {.frame = 12});
  SceneDescription scene = baker.finish();
  specimen.shot = complete_shot(std::move(imported), scene, path, warnings);
  check_shot(specimen.shot, path);
  scene.shots.push_back({"default", shot_to_json(specimen.shot)});
  specimen.index = specimen.blobs.put(encode_index(std::move(scene)));
  trace_own(specimen);
}

}  // namespace ferry::fuzz
