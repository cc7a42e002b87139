import { readFileSync } from "node:fs";
import { defineConfig, type Plugin } from "vite";

/** Ends vendor.js with the licences of the packages in it, which ask for that. */
const licences: Plugin = {
  name: "licences",
  generateBundle(_, bundle) {
    const vendor = bundle["vendor.js"];
    if (vendor.type !== "chunk") throw new Error("vendor.js is not a script");
    const folders = new Set(vendor.moduleIds.flatMap((id) => id.match(/node_modules\/(@[^/]+\/)?[^/]+/)?.[0] ?? []));
    const notice = (folder: string) => `${folder.slice("node_modules/".length)}\n${readFileSync(`${folder}/LICENSE`)}`;
    vendor.code += `/*!\n${[...folders].sort().map(notice).join("\n")}*/\n`;
  },
};

// crates/api/src/http/console.rs embeds the files by name. The libraries are apart because they seldom change.
export default defineConfig({
  plugins: [licences],
  server: { proxy: { "/v1": { target: process.env.BATON_URL ?? "http://127.0.0.1:8888", changeOrigin: false } } },
  build: {
    target: "es2022",
    modulePreload: { polyfill: false },
    cssCodeSplit: false,
    rollupOptions: {
      output: {
        entryFileNames: "console.js",
        chunkFileNames: "[name].js",
        assetFileNames: "console[extname]",
        manualChunks: (id) => (id.includes("node_modules") ? "vendor" : undefined),
      },
    },
  },
});
