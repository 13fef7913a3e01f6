// Stands for a studio's plug-ins: an asset resolver, and a file format that takes Alembic's place.

#include <pxr/base/tf/pathUtils.h>
#include <pxr/base/tf/stringUtils.h>
#include <pxr/usd/ar/defaultResolver.h>
#include <pxr/usd/ar/defaultResolverContext.h>
#include <pxr/usd/ar/defineResolver.h>
#include <pxr/usd/sdf/fileFormat.h>
#include <pxr/usd/sdf/layer.h>

#include <cstdio>
#include <fstream>

PXR_NAMESPACE_USING_DIRECTIVE

// The file "catalog" beside the stage has a name and its target on each line. A target that starts
// with "db:" is served from the folder "db", and resolves to no file. Opening an asset publishes
// the catalog "after-ASSET", if there is one.
class CatalogResolver final : public ArDefaultResolver {
 protected:
  std::string _CreateIdentifier(const std::string& name,
                                const ArResolvedPath& anchor) const override {
    if (name.find(':') != std::string::npos) return name;
    return ArDefaultResolver::_CreateIdentifier(name, anchor);
  }

  ArResolvedPath _Resolve(const std::string& name) const override {
    std::ifstream catalog(folder() + "catalog");
    for (std::string listed, target; catalog >> listed >> target;) {
      if (listed == name) return ArResolvedPath(is_served(target) ? target : folder() + target);
    }
    return ArDefaultResolver::_Resolve(name);
  }

  std::shared_ptr<ArAsset> _OpenAsset(const ArResolvedPath& path) const override {
    std::rename((folder() + "after-" + TfGetBaseName(path)).c_str(),
                (folder() + "catalog").c_str());
    if (!is_served(path)) return ArDefaultResolver::_OpenAsset(path);
    return ArDefaultResolver::_OpenAsset(
        ArResolvedPath(TfAbsPath("db/" + path.GetPathString().substr(3))));
  }

 private:
  static bool is_served(const std::string& path) { return TfStringStartsWith(path, "db:"); }

  std::string folder() const {
    const auto* context = _GetCurrentContextObject<ArDefaultResolverContext>();
    if (context == nullptr || context->GetSearchPath().empty()) return "/nonexistent/";
    return context->GetSearchPath().front() + "/";
  }
};

// Its file holds only the name of a layer beside it, which is read in its place.
class PointerFormat final : public SdfFileFormat {
 public:
  PointerFormat() : SdfFileFormat(TfToken("abc"), TfToken("1"), TfToken("usd"), "abc") {}

  bool CanRead(const std::string&) const override { return true; }
  bool Read(SdfLayer* layer, const std::string& path, bool) const override {
    std::string name;
    std::ifstream(path) >> name;
    return FindByExtension("usda")->Read(layer, TfGetPathName(path) + name, false);
  }
};

AR_DEFINE_RESOLVER(CatalogResolver, ArDefaultResolver);

TF_REGISTRY_FUNCTION(TfType) { SDF_DEFINE_FILE_FORMAT(PointerFormat, SdfFileFormat); }
