package main
import ("net/http";"io";"strings";"strconv";"fmt";"path/filepath";"sort";"time"
"tidewell.dev/homeport/internal/clusterfile")
func (t trial) scrape() map[string]float64 {
 l,_:=clusterfile.Read(filepath.Join(t.dir,"cluster.json")); m:=map[string]float64{}
 for _,n:=range l.Regions["east"] {
  q,_:=http.NewRequest("GET",n.HTTP+"/metrics",nil); q.Header.Set("Authorization","Bearer "+l.Token)
  r,err:=http.DefaultClient.Do(q); if err!=nil {panic(err)}
  b,_:=io.ReadAll(r.Body); r.Body.Close()
  for _,line:=range strings.Split(string(b),"\n") { i:=strings.LastIndex(line," "); if i>0&&line[0]!='#' {v,_:=strconv.ParseFloat(line[i+1:],64); m[line[:i]]+=v} }
 }
 return m
}
func (t trial) stages() func() {
 a:=t.scrape()
 return func(){ quiet=!quiet; if quiet {return}; b:=t.scrape(); var ks []string
  for k:=range b {ks=append(ks,k)}; sort.Strings(ks)
  var all float64; type cl struct{bound float64; w string; n float64}; var cs []cl
  for _,k:=range ks { if w,ok:=strings.CutPrefix(k,"homeport_timed_writes_total{within="); ok&&b[k]>a[k] { f,_:=strconv.ParseFloat(strings.Trim(w,`"}`),64); cs=append(cs,cl{f,w,b[k]-a[k]}); all+=b[k]-a[k] } }
  sort.Slice(cs,func(i,j int)bool{return cs[i].bound>cs[j].bound})
  sum:=map[string]float64{}; n:=0.0
  for _,c:=range cs { if n>all*0.02 {break}; n+=c.n
   for _,k:=range ks { if s,ok:=strings.CutPrefix(k,"homeport_timed_write_seconds_total{stage=\""); ok&&strings.HasSuffix(k,"within="+c.w) { sum[s[:strings.Index(s,"\"")]]+=b[k]-a[k] } } }
  fmt.Printf("  slow %.0f/%.0f:",n,all)
  for _,s:=range []string{"intake","admission","round","replication","sync","apply_queue","apply","answer"} { fmt.Printf(" %.2s%.1f",s,1000*sum[s]/n) }
  d:=func(k string)float64{return b[k]-a[k]}
  fmt.Printf(" gc %.0f cpu %.1f\n",d("go_gc_duration_seconds_count"),d("process_cpu_seconds_total"))
 }
}

var quiet bool
func episodes(ts []time.Duration) { if !quiet {return}; n:=0
 for i:=0;i<len(ts)&&n<7;i++ { if ts[i]>7*time.Millisecond { j,m:=i,ts[i]; for ;i<len(ts)&&ts[i]>4*time.Millisecond;i++ {m=max(m,ts[i])}; fmt.Printf(" @%d+%d:%d",j,i-j,m.Milliseconds()); n++ } }
}
